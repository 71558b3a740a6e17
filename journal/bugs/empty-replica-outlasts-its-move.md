# An empty replica stayed on its node after its shard had moved away

**Found by** seed 90009000002, on a draft that was not kept. Nothing was lost.

**How it showed.** An empty replica took the lineage of a survivor that had been forced twice, and was then given up for a rival. The shard moved off its node, which never deleted it.
A node that is joining takes no replicas while it has such files, which may be why that seed's new shard never started.

**Cause.** A replica with more forced quorums than its leader is kept, since that leader may be the stale one. This one had only heard of them.

**Fix.** A replica whose log has no entry goes on the leader's word alone. Its files are checked again before they are deleted.
The status could not tell this, since a replica with a log has also applied nothing after a restart.

**Test.** `ReturningNodesTest.anEmptyReplicaThatHasOnlyHeardOfAnEarlierSurvivorIsDeletedOnceItsShardHasMoved`, which failed before the fix. The seed passes on both commits that we tried, even without the fix.
