# After the upgrade, a true refund of the uncaptured amount was a `contradiction`

**Found by** an independent tester, a model, as a lead. A developer, a model, confirmed it. No release had it.

**How it showed.** Under 0.6.0, 60.00 of 100.00 was captured, and 40.00 was refunded. The upgrade listed that refund as perhaps only a release. If
the capture had made no release at all, no later event withdrew the exception.

**Cause.** The upgrade's walk sees only the payment, and the charge's file knew better. And a notice could not say that a capture had made
no release, but only that none was known.

**Fix.** A notice can now say so. Before the walk judges such a payment, the adapter sends the capture's notice again if its file shows
that there was no release, or that it is none of the payment's refunds. That moves no money.

**Test.** `StripeCapturesTest.aTrueRefundOfTheRestFromBeforeTheUpgradeIsNotListed`. A new tester, a model, found that the fix missed
a charge whose events had all come before its payment, since its file has no id. The two tests after it show that case, and that a counted
release is still listed.

**Cost.** One read and one write for each such payment. If the file cannot be read, or never had the capture's full event, the refund is listed
as before.
