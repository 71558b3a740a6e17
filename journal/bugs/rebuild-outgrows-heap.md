# A silent node's replicas were rebuilt on nodes that had no room for them

**Found by** a developer, a model, by reading, and shown in the simulation.

**How it showed.** A node that reported no room for a replica was given one after another node had been silent for ten minutes.

**Cause.** Only the operator's changes were held to [the heap's limit](shards-outgrow-heap.md).

**Fix.** The leader first asks the nodes that would get more. If one has no room, it logs that and changes nothing, and asks again after as long a silence.

**Test.** `ReshapingTest.aSilentNodesReplicaIsRebuiltOnlyWhereTheHeapHasRoomForIt`.

**Cost.** Those shards stay a copy short until the node is replaced or the others have more heap. `status` names the silent node all that time.
