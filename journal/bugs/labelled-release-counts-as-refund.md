# A release that was labelled afterwards counted as a refund

**Found by** an independent tester, a model, in [the fix for recorded releases](recorded-release-is-taken-twice.md).

**How it showed.** With no API key, an operator gave a release a request's id, as the manual advises. That did nothing,
or the release's next event took its amount from the merchant again.

**Cause.** The edit's API request was taken for the one that had made the refund. And a label in any later event was
taken as proof that a caller had made it.

**Fix.** Only `refund.created` names the request that made a refund. A label proves nothing of a refund of the rest that
has been seen without one.

**Test.** `StripeCapturesTest.aReleaseThatIsLabelledLaterStaysARelease`.

**Cost.** None.
