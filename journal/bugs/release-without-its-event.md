# A release whose own event never came gave wrong sums in silence

**Found by** an independent tester, a model. The last case was found by a developer, a model, by reading.

**How it showed.** Only `charge.captured` and `charge.refunded` came. A release that was recorded under Stripe's id was then
taken twice, and sending an event again withdrew the upgrade's exception. Without `api_key`, a later refund of the same
amount was never counted.

**Cause.** The adapter knew that a release existed, but acted only once some event had described it.

**Fix.** The charge's notice says that there is a release, even with no id. A request for its amount under an unreported id
of Stripe's form then gets 503. An earlier one makes the adapter fetch the charge's refunds, and is listed if it cannot.
A refund that was made after a total had shown the release is not taken for it.

**Test.** `StripeLookAlikesTest.aRecordedReleaseWhoseEventNeverComesIsLookedUpOrListed`, and the two tests after it.

**Cost.** Two more reads for each event of a charge whose release is undescribed. A request for a true refund of that
amount waits for that refund's event, unless it has an id of the caller's own.
