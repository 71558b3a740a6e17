# One return of a refund was counted twice, and `reconcile` could not follow it

**Found by** the tester of connectors, a model. Both parts rest on a guess of what Stripe sends and books.

**How it showed.** `refund.updated` and `charge.refund.updated` told of one return a second apart, and the closed exception was listed again. After the refund had succeeded again, `reconcile` failed its three rows.

**Cause.** Each distinct time counted as a return. And a return is only in the charge's file, so the feed has no step for rows that cancel.

**Fix.** Events within a minute of each other tell of one return, unless a success has been heard between them.

`reconcile` goes by the rows' own dates. They match if all lie in the period, and take the refund out and back in turns, from the ledger's net at the start to its net at the end.
A repeated row has its original's date, and a reversal that the ledger has missed leaves another net. Rows may begin with a return only if the ledger had the refund confirmed before the period.

**Tests.** `StripeRefundsTest.orThoughTwoTypesOfEventTellOfItASecondApart` and the one after it. `JudgeTest.aRefundMayComeBackAndBePaidAgain` and the two after it.
That test had rows with no dates, which were those that `aRepeatedRowIsNotHiddenByAReversal` must refuse, so no judge could pass both. Its rows now have dates.

**Cost.** Old and new judges were compared over three periods, with each row dropped, repeated and changed. 410 more right sets of reports passed, and no more with a repeated row or a wrong amount.
So did 93 that lack a row. In each, the ledger heard of a step within `--lateness` after an edge, where the older excuse lists it, as it does for a refund that never came back.

**What one report cannot tell.** Rows with no dates are [undecided](../three-verdicts.md). So are both reports if the return is in one period and the next payout in another: the first is also that of a failure which
the ledger has missed, and the second that of a refund which was paid twice. One run over both periods decides.
