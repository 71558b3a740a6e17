# `reconcile` took one return of a refund for two, and passed wrong books

**Found by** the tester of the fixes to reconcile, a model. It came with the fix in [two-events-of-one-return.md](two-events-of-one-return.md), and was in no release.

**How it showed.** A report had a refund, its failure and a second payout. The ledger heard of the failure just after `--to`, and never of the payout. The books were wrong by the refund, and both periods exited 0.

**Cause.** The first period took the return for one that is no step of the ledger's. The second excused the ledger's failure as being in the report before, which seemed to confirm it.

**Fix.** Rows match in turns only if they leave over no failure that the ledger heard of within `--lateness` after `--to`.
That alone failed on a real node, where a payment that matched the period's own facts was never judged on later ones. A payment with a `refund_failure` row is now judged on its timeline, which costs a look-up.

**Tests.** `JudgeTest.aRefundsReturnIsNotAlsoTheFailureThatWasHeardOfJustAfterThePeriod` and `ReconcileTest.aRefundsReturnIsJudgedByNewsFromAfterThePeriodToo`.

**Cost.** The same rows are right if the refund does fail once more just after `--to`. One report cannot tell the two apart, so they are [undecided](../three-verdicts.md). So are a report that begins with the return of a refund
that was heard of just after `--from`, and rows that share a second.
