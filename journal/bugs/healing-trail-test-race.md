# A test of healing's trail hung now and then

**Found by** a developer, a model, in a run of the suite on two loaded cores.

**How it showed.** `HealerTest.aForcedQuorumTakesThePassesBackToWhereTheyWereBeforeTheLoss` waited for a step of the trail until its timeout.

**Cause.** This was found by reading. `Trail` writes at most one step a minute, and read the clock after its write. The test could see that write and move the clock on before the reading, so that the next step seemed less than a minute later.
With a real clock that only delays a step by the length of one write.

**Fix.** The clock is read before the write.

**Test.** `TrailTest` moves the clock during the write.

**Cost.** None.
