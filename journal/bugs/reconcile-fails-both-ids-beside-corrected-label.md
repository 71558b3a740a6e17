# `reconcile` failed a refund under both its ids if another had once borne its label

**Found by** an independent tester, a model.

**How it showed.** The ledger and the report were right, but the second request was missing in the report.

**Cause.** Requests were matched with refunds first, and one that was also recorded under its own id got only what was
left. So the first request took the other refund by its replaced label.

**Fix.** There is one matching, in which such a refund takes part. It prefers equal amounts.

**Test.** `JudgeRefundsTest.aRefundUnderBothItsIdsKeepsItsLabelThoughAnotherOnceBoreIt`.

**Cost.** None.
