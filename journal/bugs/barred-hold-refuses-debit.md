# A hold of unknown age refused a debit for good

**Found by** an independent tester, a model, on real processes.

**How it showed.** After a power cut the clocks were slow. An expired hold's capture got 503, but a payment that needed its funds got 402.

**Cause.** Only captures asked whether [the clocks had been checked](clocks-set-back-hide-a-full-stop.md).

**Fix.** Until they have, all held funds on that shard count as in doubt.

**Test.** `HiddenStopsTest.clocksThatGoBackByTheLengthOfAFullStopDoNotHideIt`.

**Cost.** Meanwhile, a debit that only a newer hold stands in the way of also got 503 in place of 402, [until a later fix](new-hold-doubted-after-reboot.md).
