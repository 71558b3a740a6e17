# A hold was captured late if its shard stopped while the clocks were behind ledger time

**Fixed by [two ages](../hold-ages.md), unless the clocks are set back during the stop by no more than its length. What follows is the partial fix of 0.5.0.** **Found by** the simulation of whole nodes, in seed 9104070 on 985bd03d.

**How it showed.** All clocks were two days behind, and failing disks restarted a shard's replicas. A hold of one second was captured 1.3 s after `expires`. On real processes, with clocks an hour behind, a hold of 12 s was
captured after a stop of 14 s. Right clocks did the same once a jump of two hours had been undone, since ledger time then stays ahead for five days. 0.4.0 does both.

**Cause.** A capture after a stop was refused only if the date was past `expires`. A date that is behind ledger time never is, and makes no leap either.

**Fix.** Clocks that are behind still run. From cluster version 5, a shard notes each step of over a second that the clocks make against the time that it saw pass (`ClockSteps`). If they have been behind ledger time during a hold's life, a capture counts the steps
ahead since the hold was placed, or the leaps to another shard's time if those are more. It counts no more than the clocks have moved in all, either way, so a jump that is undone costs nothing. No hold ends sooner for this, and other holds
are judged as before.

**What failed.** The first version took every step ahead for a stop. In 6 of 200 seeds in which all clocks jump, a hold that had been placed amid several jumps then could never be captured, though the clocks were right again. Now clocks that come
eight times nearer to where they once were have been put right, and only the remaining distance counts.

The second version counted steps only while the clocks were still behind. The tester of the fix, a model, then had holds captured late once slow time had caught up, and after a stop that was longer than the step back.

A third version was built for the stop that only another shard saw, and was left out. Each frame carried the end of its sender's last leap. A leap to another shard's time counted against a capture if that shard had seen all of it pass.
`norIfTheyGoBackByTheLengthOfAStopThatAnotherShardSaw` then passed, but two new scripts failed.

| Script | Result |
|---|---|
| The key, the customer and the merchant are all on the stopped shard, and the capture comes through a node that has just started | It was still captured late, since no frame from another shard had come |
| Another shard's clocks jumped an hour, and the two shards next spoke two hours later, just after a hold was placed | The other shard had seen that hour pass too, so the new hold could never be captured |

Three tests of `ClockJumpsTest` also had timely captures refused. Those were not traced, and may have been faults of the trial.

**What is left, and why no fix is possible.** Take a stop of 40 s during which the clocks are set back by a day, and one of 1 s during which they are set back by 39 s less. The nodes start with the same files and readings in both. The second
is also what undoing a jump at a restart looks like, after which captures must succeed. In the same way, a stop of 6 s with clocks that are 5 s behind equals a stop of 1 s during which they are put right.
Any earlier stop may have been a jump, so the clocks may also seem to return to where they were before it. And to a shard that stops while its clocks go back by as much, another shard's time looks like a jump of that shard's clocks.
To tell those apart, each new leader would have to hear from the other shards before its first capture, so that one dead shard would stop all captures after an election. That was not built.

**Tests.** `HiddenStopsTest`, and `LedgerTimeTest.wrongClocksHideNoFullStopFromACapture`. Three tests of `HiddenStopsTest` are expected to fail.

**Cost.** One small row for each step, and one more comparison for each entry. Once the clocks have been behind, a step ahead to a place where they never were shortens the time in which open holds can be captured by that much. So does putting them right during a stop that lasts over an eighth of their error, for holds that were placed while they were wrong. Those can still be voided.
