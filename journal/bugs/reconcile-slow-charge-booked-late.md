# `reconcile` takes every charge that is under way as booked (partly open)

**Found by** a tester, a model, as a lead. It was shown on the judge alone, since no live account's report is at hand.

**How it showed.** A charge that began in one period and was booked in the next was "missing in report" in the first, and "differs" in the second, though the books were right.

**Cause.** Stripe books a bank debit when it submits it, which need not be when the charge is first reported as pending, and may book another slow charge only once it succeeds. `payment.processing` does not say whether its charge is booked.

**Fix.** The second period now excuses the row, if the row's own `created_utc` lies in that period and it is [the row of the charge](reconcile-excuse-covers-another-charge.md) that was under way at the start.

**Test.** `JudgeTest.aSlowChargeMayBeBookedInALaterPeriodIfItsRowIsDatedThere`.

**What stays.** The first period still calls the charge missing (`itIsNotMissingFromThePeriodInWhichItBegan`, which is expected to fail), and so does the period in which one fails that was never booked. The ledger's facts are the same as for a
booked debit whose row is really missing. Excusing both would let that pass in every period, so the false alarm stays. A fix must carry the charge's balance transaction through the notice, the journal and the feed, and was not built.
