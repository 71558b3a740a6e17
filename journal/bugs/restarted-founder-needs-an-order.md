# A new shard needed a forced quorum if one founder died and another restarted while they waited

**Found by** the developers, in the simulation of whole nodes.

**How it showed.** A new shard's founders waited for the roll call, since one of them was dead. A second restarted meanwhile. Once the dead one had been replaced, the shard elected nobody.

**Cause.** A founder was sure of its empty replica only if its process was older than the naming of the founders. Otherwise an earlier process might have voted, on a disk that has since been lost.

**Fix.** Each founder already [records on shard 0](all-founders-lost.md) that it starts, before it does. A process now reads that record when it begins. If nobody has started, no earlier process of its own has either, so it is sure.
It does not trust the record after a forced quorum of shard 0.

**Test.** `ReshapingTest.aNewShardThatLostItsFoundersWhileItWaitedNeedsNoOrder`, which was an expected failure.

**Cost.** One read at a node's start for each shard that it has yet to found.

**What is left.** If the second founder reboots once the shard has been started, that is [any shard's wait](../../docs/known-issues.md#requests-that-wait) beside a dead replica and a rebooted one
(`aNewShardThatLostItsFoundersAsItStartedNeedsNoOrder`).
