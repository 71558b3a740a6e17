# An unmatched notice was withdrawn for another with other sums

**Found by** an independent tester, a model. No release had it.

**How it showed.** A lost dispute with 30.00 reinstated lapsed. A late copy with nothing reinstated was then applied,
and the exception went, so nobody learned of the 30.00.

**Cause.** [The janitor](applied-notice-stays-unmatched.md) compares texts, and those left out the captured and
reinstated sums.

**Fix.** From cluster version 7 such an exception gives those sums. The janitor leaves Stripe's to the adapter.

**Test.** `MovedNoticesTest.aNoticeStaysListedUntilOneWithAllItsSumsIsApplied`.

**Cost.** A refund or dispute with a charge that was listed before that version stays listed until it is closed.
