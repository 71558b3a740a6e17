# Clocks that were set back during a full stop let a hold be captured late

**Found by** a developer, a model, who had stated it as a limit.

**How it showed.** After a stop of 40 s in which the clocks went back 40 s, a hold of 39 s was captured.

**Cause.** Only the dates measured the stop, and they [looked like a restart at once](../indistinguishable-histories.md#a-stop-during-which-the-clocks-go-back).

**Fix.** Each node saves its stopwatches with the monotonic clock and the id of its boot (`KeptSightings`), and tells its peers after a start. So one machine that has not rebooted measures the stop.
If none has, the shard notes the stop (`UncheckedStops`), and captures of earlier holds get 503 until `cluster advance-time` has compared the clocks with the operator's.

Ending all such holds would need no operator, but would lose every open sale at each power cut. The first version looked for open holds in the entry after the stop, and `PrefetchTest` showed that this read the disk on the shard's thread. A tick now does it.

**Test.** `HiddenStopsTest.clocksThatGoBackByTheLengthOfAFullStopDoNotHideIt`, which was expected to fail, and `LedgerTimeTest.oneMonotonicClockMeasuresAStopDuringWhichTheClocksGoBack`.

**Cost.** After a restore or a loss of all power, those captures wait for an operator even if the clocks are right. A capture and a tick read one more register. The wait needs cluster version 7. A monotonic clock leaves out the time for which its machine is suspended, so only the dates measure that.
