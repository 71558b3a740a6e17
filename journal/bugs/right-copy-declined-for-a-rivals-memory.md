# The right copy was declined for what a rival's copy remembered

**Found by** seed 90001001583 of the losses, on 603e0c56. Nothing was lost.

**How it showed.** Every copy of shard 0 was declined for lacking a forced quorum, with the advice to restore. That included the copy on which two other shards had been forced.

**Cause.** A survivor of shard 2 that had been given up had an order too, and answered for that shard. It remembered its own side's forced quorum of shard 0, and lacked the later one of shard 2.
So each copy lacked something, and the verdict blamed the lowest shard. The stale copy's order stayed open, and declined each further copy of shard 0.

**Fix.** The verdict first blames a copy that a leader rules out, and then the one that has missed the latest order. The other copy's order waits for a better one.
Which orders are obeyed has not changed.

**Test.** `VerdictTest` in the ledger's `recovery`, whose three cases failed before the fix. The seed passes with the fix laid over its commit.

Seed 90007001548 declined every copy of shard 0 for a handover that shard 1 remembered. The same mistake does that if shard 1 answers through a copy of the lost side, which is the third case.
That is a guess, since the seed failed on a draft that was not kept. It passes on 7f0180fd, and on 603e0c56 with that draft's four commits.

**What remains.** Between two rivals with no leader beside them, the dates of the orders decide, so wrong clocks can still blame the wrong one. The manual says to stop the nodes that the latest order took for gone.
