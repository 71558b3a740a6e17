# A mistyped id could not be corrected to a key that had yet to pay

**Found by** `StripeOrdersTest`, once a developer, a model, had added late payments and late labels to its stories.

**How it showed.** The charge stayed with the mistyped id, and was listed. Its payment stayed pending, without its
refunds and disputes. If the events came the other way round, the money was right and a false contradiction stayed.

**Cause.** A charge moved only to a name that already had a payment.

**Fix.** A charge whose id was never issued follows any key, and such an id never contradicts a key.

**Test.** `StripeEarlyChargesTest.aMistypedIdMayBeCorrectedToThatKey`.

**Cost.** None.
