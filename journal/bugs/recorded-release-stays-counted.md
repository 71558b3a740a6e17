# A recorded release that nothing proved stayed counted in silence

**Found by** an independent tester, a model.

**How it showed.** Without `api_key`, API requests in the events or a `charge.refunded`, the merchant had 60.00 of
80.00, and nothing was listed.

**Cause.** A release that is only presumed may not fail a request, and nothing else looked at one.

**Fix.** Such a request is listed for as long as it waits. One that is made after the last event is still not listed,
since the ledger is told only of a proven release. Telling it of a presumed one would refuse true refunds.

**Test.** `StripeLimitsTest.aRecordedReleaseThatNothingProvesIsListed`. The test after it is expected to fail.

**Cost.** One more read for each event of such a charge.
