# With five replicas and two down, one fast clock stopped captures

**Found by** an independent tester (a model), on real processes.

**How it showed.** From 30 s after the two deaths, the capture of every hold with less life left than the clock's error
got 503.

**Cause.** The latest of the three known clocks could have been the median, had the dead nodes agreed with it, so its
lead was added to the holds' greatest ages. The nodes' memories could outvote a clock only if exactly two were known.

**Fix.** They now do so for any number. A node does not renew its memory while the unknown clocks could decide, or two
clocks that were set back would outvote the right one.

**Test.** `OneWrongClockTest.besideTwoDeadNodesOfFiveOneFastClockBarsNoCapture`, and `MedianClockTest` for the two that
are set back.

**Cost.** If all three have restarted beside the two dead nodes, they remember nothing, and those captures still wait.
