# A release that only the capture's event had listed was taken twice

**Found by** an independent tester, a model, in [the fix for recorded releases](recorded-release-is-taken-twice.md).

**How it showed.** With no API key, and before the release's own events, a request under its id was accepted.

**Cause.** The capture's own list of refunds was not among the proofs.

**Fix.** It is one if that event shows that the capture refunded the rest, and that nothing else is refunded.

**Test.** `StripeCapturesTest.aReleaseThatOnlyTheCapturesEventListsCannotBeRecorded`.

**Cost.** None.
