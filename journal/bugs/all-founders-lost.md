# Growth never ended if all the nodes of a new shard were lost

**Fixed if they had not started it, and open if they had.** Found by a developer, a model, by reading, and shown in the simulation.

**How it showed.** The founders of a new shard were named, and all three were lost for good before it had slots. `cluster shards` and their drains then waited for ever. The
other shards served, and nothing was lost. Founders wait for as long as any node of the cluster is down, so that time can be long.

**Cause.** Only a shard's own leader changes its nodes in the map, and there was no replica to force.

**Fix.** Silence does not show that the founders never started, and if they returned there would be two groups with one number. So a founder now records on shard 0 that it
starts, before it does (`FoundersFate`). Once the operator has drained all of them, a node that is to hold the shard records in the same register that they are dismissed. Only one of the two can
succeed, and after a dismissal other founders are named. A node of 0.4.0 records nothing, and a forced quorum on shard 0 may lose the record, so nobody is dismissed at version 4 or after such a quorum.

**What stays.** Founders that have started may be a working group behind a partition, which looks just like a lost one. Dismissing them all the same was built in two steps, and run in the simulation of whole nodes
with founders that were killed or cut off, and that came back once the new group had its slots or was getting them.

| What was built | Result |
|---|---|
| A start no longer bars a dismissal, and a dismissed leader changes nothing in the map | The growth and the drains end. But in 9 of 20 runs the shard still had two leaders 40 s later, and in 2 more the groups held different rows at one index |
| A dismissed node also deletes its replica once shard 0 tells it | One leader is left in 18 of 18 runs. But until it has been told, the old group answers for the shard. In 6 of 6 runs with a cut, 11 to 89 of 300 look-ups at its nodes said that an acknowledged transfer did not exist |

That trades a wait for a wrong answer, so it was taken out. What would be left to do is to let no replica answer unless its node's map lists it. But a forced last copy and a map that has been set back both rely on replicas that the map
does not list, so that needs a generation in the shard's identity, which is a new format for the map and the replicas. It was not built, for a case that is the loss of every replica of a running shard.

**Test.** `ReshapingTest.aNewShardThatLostAllItsFoundersStartsOnOtherNodes`, in which the dismissed founders also return, and `foundersThatHaveStartedAreWaitedForThoughTheMapDoesNotShowIt`.
`aNewShardThatHadStartedAndLostAllItsFoundersStartsOnOtherNodes` is expected to fail.

**Cost.** One write and a few reads on shard 0 for each new shard.
