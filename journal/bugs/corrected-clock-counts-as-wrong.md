# A corrected clock counted as wrong for ten more minutes

**Found by** an independent tester, a model, on real processes.

**How it showed.** Two nodes started an hour behind in turn, and each was corrected at once. Notifications got 503, and `status` blamed the right clocks.

**Cause.** A correction was put on probation like any other jump ahead, so the first node went on voting for its old time.

**Fix.** A jump to the time on which the clocks agree without it is believed at once.

**Test.** `OneWrongClockTest.aClockThatHasBeenCorrectedMakesNoMajorityWithTheNextWrongOne`.

**Cost.** None.
