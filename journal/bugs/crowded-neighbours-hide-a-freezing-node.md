# Neighbours that waited for their cores hid a node that kept freezing

**Found by** `HardshipTest` on a loaded host, before 0.8.0. The test was then given a property that made nodes overlook short stalls, and the manual got an exception.

**How it showed.** A node that was stopped for 600 ms of every 700 passed `/health`, if its idle neighbours lost a sixth of their time to other programs.

**Cause.** Nodes compared only the share of their wanted time that was withheld. An idle node wants little, so a few waits of some milliseconds gave it a large share.

**Fix.** A node also reports the share that it lost in stalls of 100 ms or more, and either share can set it apart. The property is gone.

**Not built.** Comparing the share of all time. A busy leader on a crowded host would then fail beside its idle followers, which would do no better.

**Tests.** `SlowMachineTest.aNodeThatKeepsStallingLosesItsCallersThoughItsNeighboursWaitForTheirCores` failed for neighbours that lose 20% and 80%. It used to demand that the node keeps its callers
at 80%. `oneLongPauseDoesNotSetApart…` guards the other side, and `HardshipTest` runs the defaults again.

**Cost.** About two bytes in each answer to a ping.
