# A dispute that closed with no balance transactions held the money for ever

**Found by** the tester of connectors, a model.

**How it showed.** A dispute went from `needs_response` to `prevented`, and Stripe withdrew nothing. The closing event was
ignored, and the whole payment stayed on `disputes:USD`.

**Cause.** Such a closing was dropped, although an earlier status had begun a hold. A dispute whose only transaction was a fee
counted whole.

**Fix.** The closing is kept in the charge's file. If the ledger holds money for that dispute by its status alone, it is told
that all was reinstated. A later withdrawal is reported on top of that. A fee alone withdraws nothing.

**Test.** `StripeDisputesTest.aDisputeEndsTheSameInAnyOrder` and `aDisputeThatTheLedgerHadBeforeItsChargesFileCanBeDismissed`.

**Cost.** A closed inquiry now takes a write to its charge's file. The payment lists such a dispute as lost and wholly
reinstated. No format changes.

**What did not work.** Reporting it as won reads better, but a win is final in the ledger, and Stripe may still withdraw money
for a prevented dispute.
