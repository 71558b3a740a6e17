# Notifications that a forced quorum lost were not healed

**Found by** the tester of the operator's tools, a model.

**How it showed.** Twenty of Stripe's refunds got 200 while one of a shard's nodes was down. The other two lost their disks, and the runbook was followed. The merchant
kept 11,000 that Stripe had refunded, with no exception.

**Cause.** Healing's positions are on shard 0, and had passed those events. Nothing took them back when another shard was forced, and the runbook had no step for notifications.

**Fix.** The node that heals watches each shard for the time from which a mended loss may reach (`Losses`). Each pass keeps a thinning trail of where it stood at
which ledger time (`Trail`), and goes back to its position of [two days before](healing-misses-handed-over-notice.md) that time. The runbook has the step for senders with no healing.

**Test.** `HealerTest.aForcedQuorumTakesThePassesBackToWhereTheyWereBeforeTheLoss`.
With the fix taken out again, the server's tests of it fail.

**Cost.** For each list, a read of each shard every second, or of 100 shards a second in a large cluster, and up to three writes a minute. After a forced quorum the
list is read again from the loss on, and new events wait for that.

**What did not work.** Going back to a fixed margin before the loss misses events if healing was further behind than that. A note that the mending writes to
shard 0 would be lost if shard 0 were forced next.
