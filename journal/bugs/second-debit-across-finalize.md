# A second debit that was under way at `finalize` was never listed as overdue

**Found by** the tester of the fixes to money, a model.

**How it showed.** Under 0.4.0 a debit bounced and a second was submitted. After the upgrade its events were sent again, and 24 days later there was no exception.

**Cause.** [The rule of version 5](second-debit-unwatched.md) watched a payment only when its state changed, and version 4 had written no row for it.

**Fix.** Any notice for such a payment now writes the row, a repeated one too. After `finalize`, the walk over the shard's past (`Backfill`) repeats the notice of each such debit.

**Tests.** `NoticeOrderTest.aSecondDebitFromBeforeVersion5IsWatched`, and the test before it.

**Cost.** One write for each notice of a failed payment that has a debit under way.
