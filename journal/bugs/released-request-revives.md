# A recorded refund that only released an authorisation took the next charge's money

**Found by** the tester of connectors, a model.

**How it showed.** A refund of a whole, uncaptured payment was recorded, and Stripe carried it out as a release. Another charge then collected 10,000, and the merchant had 0, with no exception.

**Cause.** The ledger was never told of a release, so the request was never cancelled, and counted again once a charge was bound.

**Fix.** A release of a charge that has failed is reported as a failed refund if it has a label, or if the payment has a request that it may be.

**Test.** `StripeBouncesTest.aRequestThatOnlyReleasedAnAuthorisationTakesNothingOfTheNextCharge`, and the test after it.
With the fix taken out again, the server's tests of it fail.

**Cost.** A read of the payment for such a release. It needs the rule of cluster version 5 that keeps a failed refund failed.

**What did not work.** A request with no id and no label is matched only while no other charge has collected the payment, since it could then as well be a refund of that charge.
If the next charge's event overtakes the release's, the request therefore stands, and is listed as a `contradiction` until its own notice comes.
