# A converted dispute that was won in part counted as won in whole

**Found by** an audit of the known limits by a model, and shown by an independent tester, a model.

**How it showed.** Stripe withdrew 80.00 GBP for a dispute of 100.00 USD, and returned 72.00 with the win. It stated no
exchange rate. The merchant got all 100.00 back, and nothing was listed.

**Cause.** Without a rate, a win that brought back nine tenths was taken for a whole one. That was a guess.

**Fix.** The allowance is gone. A smaller return counts in proportion. Any dispute that still takes money after several
movements, of which one has no rate, is a `contradiction`. If the win was whole, a `dispute.won` notification gives back
the rest.

**Test.** `StripeDisputesTest.aSmallerReturnAtNoStatedRateCountsInProportionAndIsListed`.

**Cost.** A whole win at a worse rate that Stripe does not state shows as lost, with nearly all reinstated, until
someone sends that notification.

**What did not work.** Keeping the allowance and listing it would let money that never came back be paid out, and a win
is final.
