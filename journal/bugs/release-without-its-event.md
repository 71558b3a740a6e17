# A release whose own event never came gave wrong sums in silence

**Found by** an independent tester, a model. The last case was found by a developer, a model, by reading.

**How it showed.** Only `charge.captured` and `charge.refunded` came. A release that was recorded under Stripe's id was then
taken twice, and sending an event again withdrew the upgrade's exception. Without `api_key`, a later refund of the same
amount was never counted.

**Cause.** The adapter knew that a release existed, but acted only once some event had described it.

**Fix.** With `api_key`, the adapter fetches the charge's refunds. Otherwise the charge's notice says that there is a release
with no known id, and the ledger lists a request for its amount whose id has Stripe's form.
A refund that was made after a total had shown the release is not taken for it.

**Test.** `StripeLookAlikesTest.aRecordedReleaseWhoseEventNeverComesIsLookedUpOrListed`, and the two tests after it.

**Cost.** One more look-up if `charge.refunded` overtakes the release's own event.

**What did not work.** Answering 503 to such a request was built first. It kept a recorded release from counting, but left
the money of a true refund free to be paid out meanwhile, which
`StripeCapturesTest.aRecordedRefundThatOvertakesAReleaseOfItsAmountDoesNotFail` showed.
