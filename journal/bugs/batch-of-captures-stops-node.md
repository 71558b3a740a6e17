# A valid batch of captures stopped a node

**Found by** an independent tester, a model.

**How it showed.** A `payments` key captured 1,000 holds with large metadata in one batch of 167 KB. The answer had 34 MB, and was never sent. Eight such
batches ended the node with `OutOfMemoryError`.

**Cause.** [The fix for voids](batch-of-voids-stops-node.md) went by a list of the routes whose answers repeat a stored record. Captures later began to inherit
their holds' metadata, and the list did not learn of it.

**Fix.** The list is gone. Every order that names an earlier transaction is charged for a record, and in a batch starts only as its answer fits. That covers a
cart's refund too. Adding captures to the list would have left the next such route to be forgotten.

**Test.** `LongAnswersTest.aBatchOfCapturesIsAnsweredWholeThoughEachInheritsItsHoldsMetadata`.

**Cost.** A batch of 1,000 captures or refunds takes about 16 round trips in place of one. Payments name no earlier transaction, and are not affected.

The tester of this fix, a model, found that a dead shard's captures then filled the 64 places again and again, so that the other shards' waited for many deadlines. Voids had always done so.
Once a shard has let one item's frame expire, the batch now refuses its later items that need that shard (`SilentShardTest`). Refusing after any 503 was rejected, since one hold in doubt would fail its neighbours.

That left [a batch that is slow beside a slow shard](batch-of-captures-takes-16-round-trips.md).
