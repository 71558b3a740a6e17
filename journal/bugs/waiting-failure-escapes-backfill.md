# The backfill missed a failed charge whose notice still waited

**Found by** a tester of the fixes, a model.

**How it showed.** Under 0.4.0 a debit failed after it had paid out a refund, and its key had no payment yet. The payment was made after `finalize`, and nothing listed the refund.

**Cause.** The backfill finds failed charges in the journal from before version 5. A notice that waits is not there, and its record comes after the walk's end.

**Fix.** From version 5, a shard notes each failed charge whose notice it applies after a wait (`WaitedFailures`). Its janitor has the adapter review those, as it does the backfill's.
A walk over the waiting notices would not do, since they move between shards. Nor can a shard tell which release parked one, so all are reviewed.

**Tests.** `StripeBouncesTest.aRefundThatVersion4KeptFromTheLedgerIsListedThoughItsPaymentIsMadeAfterTheUpgrade` and `MovedNoticesTest.aFailedChargeThatWaitedIsReviewedUntilThatSucceedsWhereverItsPaymentIsMade`. A real node of 0.4.0 with four shards
parked eight such failures, and all eight refunds were listed once it was upgraded and the payments were made.

**Cost.** One row and one read of the charge's file for each failure that comes before its payment. Each janitor makes one more short scan a second.
