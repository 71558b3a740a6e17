# A leaving survivor waited for ever for a shard that had never started

**Found by** the tester of operations, a model. It came of [the fix for empty disks](empty-node-vouches-for-foundings.md), and no release had it.

**How it showed.** A node was about to be replaced, and a growth was waiting, when both other nodes were lost. The node was forced, and then answered nothing, whatever the operator did.

**Cause.** It needed the word of a staying node that had kept its map. A node on a new disk gets that back only by reading shard 0, which was waiting for it.

**Fix.** Once every node answers that could have founded the shard, the survivor takes in their maps and goes on, since nobody is left who could know more (`Vouchers`). `status` now says to start the lost nodes on empty disks.

At first only the staying nodes had to answer. A developer, a model, read that nodes which the order's map has as about to start may since have started, and hold the shard. In the simulation it was then founded a second time beside
their sound disks. The tester of the fix, a model, showed the same on real processes. So they must answer too.

**Test.** `ForcedMapTest.unlessNoOtherNodeIsLeft` and `nodesThatWereBeingAddedMayBeLeft`.

**Cost.** If the new shard did start, and every disk that knew of it is lost, its payments are lost with no notice.
