# A node on an old copy of its disk vouched that a new shard had never started

**Found by** the developer who fixed [the same for an empty disk](empty-node-vouches-for-foundings.md), a model, by reading.

**How it showed.** The last copy of shard 0 was on a drained node, and the operator's map listed shard 1 as about to start. One other node came up on a copy of its disk from before the growth. The forced survivor took its word,
answered for all slots, and paid shard 1's keys again. A node of 0.4.0 on an empty disk does the same.

**Cause.** One node's word was enough, and no node can tell an old copy of its disk from a long stop.

**Fix.** The survivor must also hear from a majority of the nodes that were to found the shard, and takes in the map of every node that answers (`Vouchers`). The recovery of the map and the check of a survivor's last entries now share that rule.
Founders that held shard 0 are not waited for, since the order may be for their loss. So it is misled only if most of those founders' disks are lost or have gone back together, which no shard survives.

**Tests.** `ForcedMapTest.norDoesANodeOnAnOldCopyOfItsDisk`, on whole nodes, and `VouchersTest` for reports of 0.4.0.

**Cost.** If those founders are lost too, shard 0 waits until they have been [started on empty disks](last-survivor-waits-for-ever.md).

**What was turned down.** Trusting only a node that has not restarted would leave the last copy unusable after a power cut. So would asking every node, since some are always lost when a quorum is forced.
