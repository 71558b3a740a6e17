# `reconcile` counted a refund twice that was recorded under both its ids

**Found by** an independent tester, a model.

**How it showed.** A refund was recorded under its label, and then under Stripe's id. The ledger counted one, and
`reconcile` called the other missing in the report. No release had this.

**Cause.** The ledger had begun to accept the second request, and `reconcile` gave each refund at most one.

**Fix.** A request that is left over is paired with a refund of its amount that has borne its id. If the ledger took
both, the payment's total differs.

**Test.** `JudgeRefundsTest.aRefundThatWasRecordedUnderBothItsIdsIsOneUnlessTheLedgerTookItTwice`.

**Cost.** None.
