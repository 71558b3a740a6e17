# One return of a refund was counted twice, and `reconcile` cannot follow it (partly open)

**Found by** the tester of connectors, a model. Both parts rest on a guess of what Stripe sends and books.

**How it showed.** `refund.updated` and `charge.refund.updated` told of one return a second apart, and the closed exception was listed again. After the refund had succeeded again, `reconcile` failed its three rows.

**Cause.** Each distinct time counted as a return. And a return is only in the charge's file, so the feed has no step for rows that cancel.

**Fix.** Events within a minute of each other tell of one return, unless a success has been heard between them.

**Tests.** `StripeRefundsTest.orThoughTwoTypesOfEventTellOfItASecondApart` and the one after it.

**What stays.** The false `differs` (`JudgeTest.aRefundMayComeBackAndBePaidAgain`, which is expected to fail). Passing such rows would pass a reversal that the ledger has missed. A fix needs a new kind of fact, and was not built.
