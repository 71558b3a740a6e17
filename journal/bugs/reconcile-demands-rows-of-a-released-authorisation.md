# `reconcile` demanded rows for an authorisation that was only released

**Found by** a tester, a model, who compared the verdicts on true reports with those of release 0.7.0.

**How it showed.** The caller had recorded the release of a whole authorisation as a refund. Stripe booked nothing, and `reconcile` said that the report lacked two rows.

**Cause.** The ledger fails such a refund. Any news of a refund counted as the charge's collection, so the charge seemed to have been [booked and then undone](reconcile-passes-missing-pairs.md).

**Fix.** A refund's failure shows that its charge was booked only if it comes with a captured amount.

**Test.** `JudgeFailedPairsTest.anAuthorisationThatWasReleasedNeedsNoRows`.
