# Beside a dead node, one slow clock made a short stop bar every capture

**Found by** an independent tester, a model.

**How it showed.** One clock was eight days behind, and one node was dead. After a restart of a few seconds, holds of seven days got 503 for their captures, with all nodes up.

**Cause.** Entries bore the slow clock's date, so the stop was measured from eight days back, and joined each hold's greatest age for good.

**Fix.** Entries bear the date of the clock that fits [the last agreed time](../two-clocks.md). So the rule for holds, and the log's format, did not have to change.

**Tests.** `TwoClocksTest.aSlowClockAddsNothingToAHoldsAgeInAFullStop`.

**Cost.** None.
