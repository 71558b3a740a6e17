# The leader moved when all machines were throttled alike

**Found by** a developer, a model, whose change to the timing of writes made two seeds of `SlowMachineTest.leadershipStaysWhenAllMachinesAreThrottledAlike` fail. With that change switched off, 10 of 80 seeds failed too.

**Cause.** A node asks its neighbours [halfway to being harmed](../withheld-time.md) whether they stall too. Under a throttle with a period of 20 ms, they had often seen little of it by then, and that answer was still used when the harm was complete.

**Fix.** It asks again with each further eighth of the way. None of the 80 seeds fails. Watching for longer after each stop was tried first, and changed nothing.
