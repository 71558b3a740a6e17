# Healing did not go back for a notice that had waited for its payment

**Found by** a tester of the fixes, a model.

**How it showed.** Refunds got 202 on one shard, and later went with their payments to another, whose quorum was then forced. Twelve of 20 were never applied, with no exception.

**Cause.** Healing took an event that was durable before the loss for safe, but a waiting notice changes shards afterwards.

**Fix.** It goes back two more days, which is as long as a notice can wait. The runbook says the same for senders with no healing.

**Test.** `HealerTest.aForcedQuorumTakesThePassesBackToWhereTheyWereBeforeTheLoss`.
With the fix taken out again, the server's tests of it fail.

**Cost.** After a forced quorum, at least two days of the list are read again, and newer events that were dropped wait for that.
