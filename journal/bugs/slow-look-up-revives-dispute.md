# A slow look-up made a prevented dispute hold the money for good

**Found by** the tester of the fixes to payments, a model.

**How it showed.** With thin events, a look-up that showed an open dispute took 3 s, and the dispute was prevented meanwhile.
It stayed open, with no exception.

**Cause.** A fetched dispute was dated when its answer came, so the stale state seemed to follow the dismissal.

**Fix.** It is dated [no later than the request](thin-dispute-outlasts-dismissal.md). A state outlasts a dismissal only from a later whole second, since Stripe's own
times are no finer.

**Test.** `StripeDisputesTest.aSlowLookUpDoesNotOutlastADismissal`.

**Cost.** None.
