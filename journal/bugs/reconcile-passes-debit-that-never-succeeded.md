# `reconcile` passed a report that lacked both rows of a debit that never succeeded

**Found by** an independent tester (a model).

**How it showed.** A bank debit was submitted and bounced. A report with neither row got exit code 0.

**Cause.** A debit can also fail before Stripe books it, and the feed did not say which had happened.

**Fix.** From cluster version 9, the failure of a charge that has a balance transaction bears its amount as its total. `reconcile` already asked for both rows of such a failure.
The charge's refunds do not bear that total, or one that was canceled with the debit would be undecided.

**Test.** `ReconcileTest.aDebitThatNeverSucceededNeedsBothRowsIfStripeBookedIt`. A third of the booked bounces in `VerdictsTest` now say so, and no right report differs.

**Cost.** One more field in the file of such a charge. Earlier failures stay as they were recorded.

**What did not work.** Calling every such debit undecided doubted right reports.
