# A hold was captured late if its shard stopped while the clocks were behind ledger time

**Fixed, unless the clocks are set back during the stop or the stop looks like their return.** **Found by** the simulation of whole nodes, in seed 9104070 on 985bd03d.

**How it showed.** All clocks were two days behind, and failing disks restarted a shard's replicas. A hold of one second was captured 1.3 s after `expires`. On real processes, with clocks an hour behind, a hold of 12 s was
captured after a stop of 14 s. Right clocks did the same once a jump of two hours had been undone, since ledger time then stays ahead for five days. 0.4.0 does both.

**Cause.** A capture after a stop was refused only if the date was past `expires`. A date that is behind ledger time never is, and makes no leap either.

**Fix.** Clocks that are behind still run. From cluster version 5, a shard notes each step of over a second that the clocks make against the time that it saw pass (`ClockSteps`). If they have been behind ledger time during a hold's life, a capture counts the steps
ahead since the hold was placed, or the leaps to another shard's time if those are more. It counts no more than the clocks have moved in all, either way, so a jump that is undone costs nothing. No hold ends sooner for this, and other holds
are judged as before.

**What failed.** The first version took every step ahead for a stop. In 6 of 200 seeds in which all clocks jump, a hold that had been placed amid several jumps then could never be captured, though the clocks were right again. Now clocks that come
eight times nearer to where they once were have been put right, and only the remaining distance counts.

The second version counted steps only while the clocks were still behind. The tester of the fix, a model, then had holds captured late once slow time had caught up, and after a stop that was longer than the step back.

Frames could have carried the time that their sender has seen. That was not built: it changes every frame, and says nothing after a full stop, which the date does show.

**What is left, and why no fix is possible.** Take a stop of 40 s during which the clocks are set back by a day, and one of 1 s during which they are set back by 39 s less. The nodes start with the same files and readings in both. The second
is also what undoing a jump at a restart looks like, after which captures must succeed. In the same way, a stop of 6 s with clocks that are 5 s behind equals a stop of 1 s during which they are put right.
Any earlier stop may have been a jump, so the clocks may also seem to return to where they were before it. And to a shard that stops while its clocks go back by as much, another shard's time looks like a jump of that shard's clocks.
Frames that carried the time that was seen could tell those two apart, so that last case has a fix left to try.

**Tests.** `HiddenStopsTest`, and `LedgerTimeTest.wrongClocksHideNoFullStopFromACapture`. Three tests of `HiddenStopsTest` are expected to fail.

**Cost.** One small row for each step, and one more comparison for each entry. Once the clocks have been behind, a step ahead to a place where they never were shortens the time in which open holds can be captured by that much. So does putting them right during a stop that lasts over an eighth of their error, for holds that were placed while they were wrong. Those can still be voided.
