# A release that nothing had proved yet was taken twice if it was recorded last

**Found by** an independent tester, a model. It was [the open half of an earlier bug](recorded-release-stays-counted.md).

**How it showed.** Without `api_key` and before `charge.refunded`, a request under the release's id or label got 201. The
merchant had 40.00 of 70.00, and nothing was listed.

**Cause.** The ledger was told only of a proven release, since a refusal is final and the refund may be a true one.

**Fix.** It is told of a presumed one too, and answers 503 without recording anything. The retry gets 422 or 201 once the
other events have decided.

**Test.** `StripeLookAlikesTest.aRequestForAReleaseThatNothingProvesWaitsForTheProof`, and the two tests after it.

**Cost.** A request for a true refund of that amount waits if its event has overtaken the release's.
