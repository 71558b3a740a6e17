# `reconcile` called a bank debit missing that had not succeeded

**Found by** the developers, models. The manual admitted it.

**How it showed.** A debit's row had no label, and the period had no event about it. The row was `missing_in_ledger`.

**Cause.** The command then searches by the charge's id, and that found only the charge which had collected a payment.

**Fix.** From cluster version 9 a debit is indexed when it is submitted, and the search returns its payment however it ends.

**Test.** `ExpiredKeysTest.anUnlabelledRowFindsADebitThatHasNotSucceeded`.

**Cost.** One row of the index for a debit that fails. One that was submitted before version 9 is found only after its next event.

**What is left.** A tester, a model, found that this misses a debit that has bounced and whose submission was never heard of. We let the search find every charge that failed after it was booked. That broke the promise,
which the fault tests check, that a search does not find such a charge, so it was undone. `StripeBouncesTest.aSearchFindsABouncedDebitWhoseSubmissionWasNeverHeardOf` shows it.
