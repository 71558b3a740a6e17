# An expired hold kept its funds after a partition of over ten minutes

**Found by** an independent tester (a model), on real processes.

**How it showed.** After three running nodes had been apart for eleven minutes, a five-minute hold read as open, and its
wallet's payments got 503.

**Cause.** `Timekeeper` resumed the stopwatch with its new reading and the date from before the outage. `endRunIfBefore`
took the difference for a leap of the clocks, and ended the run.

**Fix.** The resumed step's date moves on by the measured outage. That starts at cluster version 9, since under earlier
rules the outage would [age keys](partition-ages-keys.md).

**Test.** `LedgerTimeTest.norDoesOneOfOverTenMinutes`.

**Cost.** None.
