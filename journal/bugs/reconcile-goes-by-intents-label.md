# `reconcile` failed right books when a row bore another label than its charge

**Found by** the tester of clients and connectors, a model.

**How it showed.** Stripe's report gives each row the present metadata of its PaymentIntent. After a bounced debit's intent had gone to a new payment, the debit's rows named that payment. After a late label
on a charge, its row named nothing. The books were right, and `reconcile` exited 4 both times. The rows were made from Stripe's description of that column, and not by a live account.

**Cause.** A row was placed by its label alone, although the feed says which payment each charge, refund and dispute belongs to.

**Fix.** Rows and facts are first grouped by the processor's id (`Attribution`). A row goes to the one payment that has its source, if it has no label or if that charge has failed.

**What failed.** The first attempt also did so for a label that means no payment. `ReconcileTest.everyKindOfLineIsMissedWhenItIsDamagedInAnyWay` rightly refused that, since a damaged id then passed.
A charge that holds money is never taken from the payment that its row names, because the ledger may have credited the wrong one.

**Tests.** `ReconcileTest.theRowsOfABouncedDebitMayBearTheLabelOfItsIntentsNextPayment` and `aRowWithNoLabelIsPlacedByItsSource`.

**Cost.** A row with a source is spilled twice, and each of Stripe's facts once or twice more. A row that names another payment costs one timeline. The feed is read for `--lateness` more on both sides.

**A gap in the fix.** At first only the period's own facts placed rows, so a row at an edge was not excused. The tester of that fix, a model, found it.
