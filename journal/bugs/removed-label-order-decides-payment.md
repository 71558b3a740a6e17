# Once a corrected label had been removed, the order of events chose the payment

**Found by** an independent tester, a model, in [the fix before it](late-correction-ignored-once-label-is-removed.md).

**How it showed.** A charge's key was corrected before either key had paid, and its label was then removed. The wrong payment
succeeded if the removal's event overtook the correction's, or if the PaymentIntent still had the first label.

**Cause.** A removal counted as the latest edit, and so outdated the last one that gave a name. And a look-up of a charge
with no label gave its intent's, which made the correction seem undone.

**Fix.** The file keeps the time of the last removal apart, and that only keeps a late event from being listed. The intent's label
stands in only while no edit of the charge's own is known.

A tester, a model, then read that a mistyped id in place of the removal does the same. It now counts as one
(`aCorrectionCountsThoughAMistypedIdHasSinceReplacedIt`).

**Tests.** Six new rows of `StripeEarlyChargesTest.theLastOfSeveralUnpaidKeysGetsTheCharge`, and
`aCorrectionCountsThoughTheLabelHasSinceBeenRemoved`, whose intent may now keep the first label.

**Cost.** Once a charge's own label has been edited, another unpaid key on its intent is listed and not followed.
