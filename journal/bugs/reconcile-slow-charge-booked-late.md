# `reconcile` takes every charge that is under way as booked

**Found by** a tester, a model, as a lead. It was shown on the judge alone, since no live account's report is at hand.

**How it showed.** A charge that began in one period and was booked in the next was "missing in report" in the first, and "differs" in the second, though the books were right.

**Cause.** Stripe books a bank debit when it submits it, which need not be when the charge is first reported as pending, and may book another slow charge only once it succeeds. `payment.processing` does not say whether its charge is booked.

**Fix.** The second period now excuses the row, if the row's own `created_utc` lies in that period and it is [the row of the charge](reconcile-excuse-covers-another-charge.md) that was under way at the start.

**Test.** `JudgeTest.aSlowChargeMayBeBookedInALaterPeriodIfItsRowIsDatedThere`.

**The first period** still called the charge missing, and so did the period in which one failed that was never booked.

**What was tried.** An excuse for a charge that has no row and is still under way at `--to`. In a sweep over three periods it passed 284 more right sets of reports, and 622 more that lack a row, so it was dropped.

No excuse can be right. On a real node, a pending charge left the same facts with a balance transaction as without one. A first report with no row is right if the charge is booked late,
and a second with no row is right if it was booked at once. A judge that passes every right report passes both, and so a charge that Stripe never paid. The same holds for a bounce, since a debit that was never booked has no rows.
So the charge is [undecided](../three-verdicts.md) there (`aSlowChargeWithNoRowIsUndecidedInThePeriodInWhichItBegan`).
