# `reconcile` passes a report that lacks a failed refund or a bounced debit

**Found by** an independent tester, a model.

**How it showed.** A refund succeeded and then failed, or a bank debit succeeded and then bounced. The ledger moved the money
both ways, yet a report with neither row exited with 0. The period's net was right.

**Cause.** `Reading.failures` agrees at once if no row is a `charge_failure`, and `Reading.returns` agrees if there are no rows
and the net is 0. Only disputes keep track of the returns that Stripe has booked.

**Fix.** None. It is open, and no attempt was made, for lack of time.

**Tests.** `JudgeFailedPairsTest.aRefundThatSucceededAndFailedNeedsBothRows` and
`JudgeFailedPairsTest.aDebitThatSucceededAndBouncedNeedsBothRows`, which are expected to fail.
