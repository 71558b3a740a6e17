# Refunds that cluster version 6 took twice were not listed

**Found by** the developers, models.

**How it showed.** A partial capture's release that was recorded after its events, and before `finalize`, was taken
twice. So was a refund that 0.6.0 had recorded under both its ids. Neither was listed, even after the upgrade.

**Cause.** The new rules start at cluster version 7, and meet an old payment only at its next fact.

**Fix.** Until `finalize`, a node answers 503 to a request for the uncaptured amount that has no id, or an unreported
one of Stripe's form. A retry of a recorded key gets its answer. Afterwards the walk over old records lists both kinds,
which also covers 0.6.0's nodes and a request that raced the events. The charge's next event puts the money right, and
withdraws the exception.

**What did not work.** Moving the money in the walk was rejected, since an operator may have made up for it with a transfer. The first walk looked only at the one label that a row had kept, so a tester, a model, showed it to miss a
label that was corrected within its second.

**Test.** `OldRefundsTest`, and
`StripeCapturesTest.aReleaseCannotBeRecordedBeforeTheUpgradeIsFinalizedButARefundOfItsAmountCan`.

**Cost.** Until `finalize`, most refunds take one more read, and a true refund of the uncaptured amount needs an id.
Every upgraded shard reads its journal once, and each payment that has a recorded refund. A release is not listed if its
payment has over 100 refunds and disputes.

**A second fix.** An independent tester, a model, had an event sent again while Stripe could not be asked. That withdrew the exception of a labelled release, and left the money wrong. It now stays until the
refund fails, a release is known, or an operator closes it (`OldRefundsTest.aReportedRefundThatMayBeTheReleaseStaysListedIfNothingMoreIsKnown`).
