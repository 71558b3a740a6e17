# Growth never ended if all the nodes of a new shard were lost

**Fixed if they had not started it, and open if they had.** Found by a developer, a model, by reading, and shown in the simulation.

**How it showed.** The founders of a new shard were named, and all three were lost for good before it had slots. `cluster shards` and their drains then waited for ever. The
other shards served, and nothing was lost. Founders wait for as long as any node of the cluster is down, so that time can be long.

**Cause.** Only a shard's own leader changes its nodes in the map, and there was no replica to force.

**Fix.** Silence does not show that the founders never started, and if they returned there would be two groups with one number. So a founder now records on shard 0 that it
starts, before it does (`FoundersFate`). Once the operator has drained all of them, a node that is to hold the shard records in the same register that they are dismissed. Only one of the two can
succeed, and after a dismissal other founders are named. A node of 0.4.0 records nothing, and a forced quorum on shard 0 may lose the record, so nobody is dismissed at version 4 or after such a quorum.

**What stays.** Founders that have started may be a working group behind a partition, which looks just like a lost one. Naming others anyway was thought through, and not built. The old leader
lists its voters in the map when it returns, as a forced last copy must. If it had been forced itself, it would then have the new group's files set aside, with every payment in them.
Telling the two apart needs a generation in the shard's identity, which is a new format for the map and the replicas. That would trade a wait for a risk of loss, in a case that is the
loss of every replica of a running shard.

**Test.** `ReshapingTest.aNewShardThatLostAllItsFoundersStartsOnOtherNodes`, in which the dismissed founders also return, and `foundersThatHaveStartedAreWaitedForThoughTheMapDoesNotShowIt`.
`aNewShardThatHadStartedAndLostAllItsFoundersStartsOnOtherNodes` is expected to fail.

**Cost.** One write and a few reads on shard 0 for each new shard.
