# `reconcile` called a bank debit missing that had not succeeded

**Found by** the developers, models. The manual admitted it.

**How it showed.** A debit's row had no label, and the period had no event about it. The row was `missing_in_ledger`.

**Cause.** The command then searches by the charge's id, and that found only the charge which had collected a payment.

**Fix.** From cluster version 9 a debit is indexed when it is submitted, and the search returns its payment however it ends. A tester, a model, found that this missed a debit whose submission was never heard of. So one that
fails after it was booked counts too (`StripeBouncesTest.aSearchFindsABouncedDebitWhoseSubmissionWasNeverHeardOf`).

**Test.** `ExpiredKeysTest.anUnlabelledRowFindsADebitThatHasNotSucceeded`.

**Cost.** One row of the index for a debit that fails. One that was submitted before version 9 is found only after its next event.
