# A slow shard's oldest calls starved while newer ones were served

**Found by** a model, on 24 machines that had lost power.

**How it showed.** Calls were given up after 60 s, while new calls for the same shard were answered. With one shard's syncs slowed for 30 s, the slowest 1% of payments waited for nearly the whole fault.

**Cause.** A slow shard's small share went to whichever call came when it was free, so old and new calls competed by chance. The share was also fixed, so a shard that could keep up was not given its work.

**Fix.** A slow shard has a line, ordered by when the node first saw each request, and its share grows while it answers in time. See [the design](../bulkheads.md).

**Tests.** `RoutingTest.retriesForSlowShardsAreServedOldestFirst`, which fails if retries lose their age, and `aShardThatIsLateButKeepsUpIsSoonGivenAllItsWork`.

**Cost.** A node remembers up to 65,536 refused requests, in about 6 MB. New calls for a slow shard no longer pass old ones, so fewer of them are quick.
