# A refund was taken for what an authorisation had been lowered by

**Found by** the tester of clients and connectors, a model, by reading.

**How it showed.** An authorisation of 100.00 was lowered to 80.00 and captured. A refund of 20.00 was then not counted, unless Stripe could be asked. The release of a partial capture of it counted as a refund.

**Cause.** The uncaptured rest was taken from the largest amount that the charge ever had.

**Fix.** The amount at a capture supersedes any from before.

**Test.** `StripeRefundsTest.whatAnAuthorisationWasLoweredByIsNoRestOfItsCapture`.

**Cost.** None.
