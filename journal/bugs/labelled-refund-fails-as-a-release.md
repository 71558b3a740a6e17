# A labelled refund was failed as a release

**Found by** an independent tester, a model. No release had it.

**How it showed.** Without `api_key`, a recorded refund of the uncaptured amount was made in its capture's second, and
its update came first. It failed for a while, and its money was paid out.

**Cause.** Since [a label is proof only at creation](labelled-release-is-taken-at-its-next-event.md), the release's own
total seemed to prove this refund to be the release.

**Fix.** A total proves that only of a refund that has been seen without a request's id.

**Test.** `StripeLimitsTest.aRefundThatWasNeverSeenWithoutItsLabelDoesNotFailAsTheRelease`.

**Cost.** None.
