# Five replicas in four zones could use only three of them

**Found by** a developer, a model, by reading, and shown in a test of the planner.

**How it showed.** On six nodes in four zones, some shards lay as 2+2+1, though the manual promised the most even spread.

**Cause.** The planner only capped the replicas in one zone.

**Fix.** A node is also passed over if it would leave the shard too few places to reach every zone of its cell. The rule is for the cell, since a cluster's only node in some zone would otherwise hold every shard.

**Test.** `PlannerTest.fiveReplicasUseAllOfFourZones`, and `staysSoundThroughRandomChanges` with five replicas.

**Cost.** A cell's only node in a zone holds all of that cell's shards. Shards that lie as 2+2+1 move one replica at the cluster's next change.
