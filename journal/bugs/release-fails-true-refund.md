# A partial capture's release undid a true refund of its amount

**Found by** an independent tester, a model, in the [fix before it](recorded-release-is-taken-twice.md). No release had
it.

**How it showed.** Half of a payment was captured, and the caller refunded that half with no id. When the release's late
event came, the refund was undone, and its money could be paid out.

**Cause.** The fix took any such request for the release. That was a guess, and it erred towards paying out. Before
`finalize` it also sent each release as a failed refund, which had the same effect.

**Fix.** The request goes on counting, and is a `contradiction` until a refund of its amount is reported, or the release
is labelled with its id. Only a release that a request names is sent as failed.

**Test.** `StripeCapturesTest.aRequestWithNoIdThatMayBeTheReleaseCountsAndIsListedUntilStripeTells`.

**Cost.** A release that was recorded with no id needs that label.
