# A survivor that had missed a growth was forced while the new nodes were stopped or cut off

**Found by** the developers who fixed [the same bug for running nodes](force-misses-running-survivor.md) and [for lost shards](forced-map-forgets-shard.md), both models.

**How it showed.** Node 2 was replaced or drained while it was down, and later obeyed `force-quorum` while no newer node could reach it. The payments on those nodes
were lost, and the keys of a shard that had been added were paid again. 0.4.0 has the bug too.

**Cause.** Node 2's disk was just what it would be in a cluster that never grew, so no rule on that node could tell the two apart.

**Fix.** The knowledge comes from the operator, who made the changes. Each `cluster` command records the map that it is answered with, in `cluster-map.json`
(`OperatorsMap`). The order carries that map, and the survivor saves it before it asks its peers. The rules for nodes and shards that it knows of do the rest. With no map,
the order is declined unless shard 0 can confirm who holds the shard.

A command that is interrupted leaves a map whose new shards are not yet founded. If the survivor is leaving by that map, their roll call may have passed it by, so it
also waits to hear from one node that is staying (`MapRecovery`).

The URLs in `cluster.json` would not do, since they may name a load balancer and say nothing of shards.

**What no rule can tell.** A map that is out of date looks like a current one. That takes a change through the API or from another directory, or an old copy of the file.
`ForcedMapTest.norIfTheOrdersMapIsOutOfDateToo` shows it, and is expected to fail.

No design can fix that and keep two things that a ledger needs: the last copy of a shard can be forced, and shards can be added after a dead node has been replaced. Take two histories that are the same until node 2 goes down.

1. The other nodes are then destroyed. The operator starts node 2 and gives the order with the files from that day. It must obey and serve, since nothing else is left.
2. Node 2 is replaced, a shard is added and takes payments, and all of those nodes stop. The operator starts node 2 at the same date as in the first history, and gives the order with a copy of the same files.

Node 2 has the same disk, order and clock in both, and nobody answers it in either. So it does the same in both. A lease on the file or the node only forbids the first history once it has run out. A further question to the
operator, or a record outside the cluster, is one more input that can be as old as the map. What can be done is done: the survivor learns of the growth from any one of the newer nodes that runs, and those stop rather than follow it.

**Test.** `UnknownSurvivorTest.theOrderIsDeclinedWhileTheNewNodeIsCutOff`, `ForcedMapTest.aNodeThatWasDrainedWhileItWasDownDoesNotAnswerForLaterShards`,
`ForcedQuorumTest.anOrderWithNoMapIsObeyedOnlyIfThePeersCanBeConfirmed`, and `LastCopyTest` on real processes.

**Cost.** On a node's own machine, the operator must copy one file and give `--map`, so 0.4.0's command line is refused there unless shard 0 serves. The order's
file has one more field.
