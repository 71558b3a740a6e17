# The fault test's judge refused a refund that rightly waits

**How it showed.** `payledger chaos --seed 100000000001` failed with 27 `unmatched` refunds of Stripe's that nothing called for. The run was overloaded, which was the first and wrong suspect.

**Cause.** The judge was wrong. From seed 90,000,000,000, a quarter of the labelled carts send their refunds and never their charge's capture, and the stand-in for Stripe finds no object.
The manual says that such a refund waits, moves nothing and is `unmatched`, and so it was. The judge allowed that row only if an operator had closed it.
The simulation has no adapter, and the command's default seeds are lower, so nothing had met it. The story and the judge are those of 0.7.0.

**Fix.** If a refund or a dispute was answered with `exception`, and no capture or failure of its charge was ever sent, its row must now be listed. Any other open row still fails.

**Test.** `ExceptionCheckTest.aRefundStaysListedOnlyIfNothingTellsItsChargesOutcome`.
