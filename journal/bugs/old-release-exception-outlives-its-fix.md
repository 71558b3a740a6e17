# The exception of an old release outlived its correction

**Found by** an independent tester, a model. No release had it.

**How it showed.** One event came while Stripe could not be asked. The next put the money right, but the exception stayed.

**Cause.** Such exceptions were judged only until the charge's first notice under cluster version 7.

**Fix.** They are judged again whenever a refund gives money back, or the release becomes known.

**Test.** `OldRefundsTest.aReportedReleaseIsNoLongerListedOnceItFailsThoughAnEventBeforeKnewNoMore`.

**Cost.** Those notices of a partly captured payment read its refunds.
