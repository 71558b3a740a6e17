# `status` showed no problem while a shard had too few replicas

**Found by** the tester of the operator's tools, a model.

**How it showed.** After a forced quorum and `replace`, `status` listed nothing between one copy and the next. The manual takes that for leave to restart a node.

**Cause.** It judged only the replicas that the map listed.

**Fix.** It names a shard that has slots and fewer replicas than it should.

**Test.** `ClusterStatusTest.aShardWithTooFewReplicasIsAProblemThoughAllOfThemAreWell`.

**Cost.** None.
