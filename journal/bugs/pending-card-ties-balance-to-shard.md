# A pending card payment ties its merchant's balance to its shard

This is still open. It can only be traded for another wait.

**Found by** an independent tester, a model.

**How it showed.** Twelve minutes after a card payment that stayed pending, its shard went down, and the merchant's
balance got 503.

**Cause.** A sub-account with pending money does not retire.

**Fix.** None. A notification needs only its payment's shard, and changes what the merchant has available. A read must
show that, so it must ask that shard. If the sub-account retired, each late confirmation would need every seller's home
instead.

**Test.** `NeededShardsTest.aBalanceNeedsNoShardThatHasOnlyOldPendingMoney`, which is expected to fail.
