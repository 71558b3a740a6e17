# A search omitted a shard that had just got its first slots

**Found by** an independent tester (a model), by reading.

**How it showed.** In a simulated ledger, one shard's answer to the start of a search was late. Meanwhile another gave a new shard its first slots. The search listed a later sale of
the slow shard, and not an earlier one of the new shard.

**Cause.** One round of answers gave both the count of shards and the time. The count could come from an early answer, and the time from a late one.

**Fix.** The count comes from the round that takes the trace, in which every shard has reached the time. A shard that is given slots after that has only later records. This adds no call.

**Elsewhere.** Snapshots count their shards by a tick after the time is fixed, and listings of balances go by slots. A trial balance counted again, but by reads, which a shard whose clock
is behind answers before it has reached the time. It now ticks, which costs one more small write on each shard. We did not make that one fail. The list of exceptions has no time.

**Test.** `SearchDuringGrowthTest`.
