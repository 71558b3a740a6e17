# `reconcile` fails a right report for a dispute at the period's end

**Found by** an independent tester, a model.

**How it showed.** The ledger heard of a dispute just before `--to`, and Stripe dated its withdrawal just after. The run said
"missing in report" and exited with 4, even with the row in `--next`. If the event listed no transaction, it gave 3, and 0 with `--next`.

**Cause.** `Judge.lacksMovements` counts the movements before `--to` with no allowance for lateness, and overrules the excuse.

**Fix.** None. It is open, and no attempt was made, for lack of time.

**Tests.** `JudgeDisputesTest.aListedWithdrawalMayBeBookedJustAfterThePeriod`, which is expected to fail.
