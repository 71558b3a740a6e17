# A refund was taken back as the release though the totals showed a third

**Found by** the developers, models, who had listed it as a limit.

**How it showed.** Without `api_key`, two refunds of the uncaptured amount shared a second, and one failed before the
release's event came. The other showed as failed, and its money could be paid out.

**Cause.** The earliest look-alike was taken for the release without a look at the charge's running total.

**Fix.** A refund that counts is not taken back while the largest total leaves room for a release that no event has described.

**Test.** `StripeLimitsTest.aRefundIsNotTakenBackAsALateRelease`.

**Cost.** None.

**What is left.** If those totals are late too, the events are exactly those of a release and one failed refund, after which
nothing more need come. [A later fix](unproven-release-is-not-listed.md) narrowed that to the capture's own second.
