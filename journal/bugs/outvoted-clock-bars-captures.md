# A wrong clock beside a dead node barred notifications and captures

**Found by** an independent tester, a model, on real processes.

**How it showed.** Payments had right dates, but every notification got 503, and a capture did until its hold had expired.

**Cause.** The [nodes' memories](../two-clocks.md) chose the date, but signatures and a hold's greatest age still allowed for both clocks.

**Fix.** Both leave out a clock that all the memories are against. A join token is still judged by both, since it gives away secrets.

**Test.** `TwoClocksTest.aClockThatTheMemoriesOutvoteBarsNoCapture`.

**Cost.** None.
