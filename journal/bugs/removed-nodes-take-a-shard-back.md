# Removed nodes that started from old disks took a shard back

**Found by** an independent tester (a model), from a reading of the code.

**How it showed.** With no archive, three drained nodes started from snapshots while the shard's present nodes had no leader. They elected in their old group, though they
then held the map that had removed them. Their leader wrote them back into the map, the sound replicas halted, and money was spent again.

**Cause.** A replica that the map has elsewhere runs on, since a forced quorum can set the map back. For the same reason a leader adds its voters to the map.

**Fix.** A log is a former one if the map lacks most of its voters, and no forced quorum can explain that. Such a replica counts for no majority, and its leader changes
nothing in the map. A force request on it still works.

**What is left.** Until the map reaches them, nothing but an archive tells such nodes from a cluster that has lost power. They then answer whoever still calls them.

**Tests.** `RemovedNodesTest`, and `BelongingTest` for each case.
