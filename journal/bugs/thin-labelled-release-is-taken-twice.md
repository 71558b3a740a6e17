# A release that was labelled before its thin event was taken twice

**Found by** an independent tester, a model.

**How it showed.** Stripe captured 60.00 of 100.00, and the caller labelled the release. After the thin events the
merchant had 20.00, and nothing was listed.

**Cause.** A label was taken as proof that a caller had made the refund. A fetched object has its present labels, and no
event shows it without them.

**Fix.** The label of a fetched refund proves nothing if it has a balance transaction, which then decides. [A later fix](labelled-release-is-taken-at-its-next-event.md) widens that.

**Test.** `StripeCapturesTest.aReleaseThatIsLabelledBeforeItsThinEventComesStaysARelease`. `StripeOrdersTest` now has
thin events too.

**Cost.** One more look-up for a fetched refund of the uncaptured amount.
