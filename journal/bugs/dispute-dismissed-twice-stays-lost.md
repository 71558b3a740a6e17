# A dispute that was dismissed, reopened and dismissed again stayed lost

**Found by** the tester of the fixes to payments, a model, by reading.

**How it showed.** In a test, a dispute of 3000 went from `needs_response` to `prevented` twice, with nothing withdrawn. The
merchant ended with 7000 of 10000, and no exception was listed.

**Cause.** The ledger cannot take again what it has given back, so a reopened dispute is sent on top of that amount. The second
dismissal was not, and so only repeated the first.

**Fix.** A dismissal that ends a reopening is also entered on top of what was given back before.

**Test.** The stories with several dismissals in `StripeDisputesTest.aDisputeEndsTheSameInAnyOrder`.

**Cost.** One more entry in the charge's file for each such dismissal.
