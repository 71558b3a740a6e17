# A hold lasts longer if the only replica that saw an outage is out of reach

**0.6.0 removed this fix and rewrote its tests, and [the hold waits](../hold-ages.md).** **Found by** the fixer of hangs, a model, while tracing a tester's note that holds had expired 10 to 19 s late under overlapping faults.

**How it showed.** The tester's load was run five times on real processes, with three faults at once, and its checker was given three more checks: that no read and no refusal counts a hold that
expired over a second before. Expiry records came up to 39 s late, and they were of three kinds.

| The hold expired | Answers |
|---|---|
| While its shard had no leader, and its record came with the next leader. Nearly all were so | Right |
| After all three replicas had restarted within one outage | It kept its funds for the time that none saw, as the promises say |
| After two had restarted, and elected a leader while the third was paused | It kept its funds for up to 6 s more, of which about 3 s had been seen. Two balances showed it, and one request got a recorded 402 |

**Cause.** What a replica has seen since the last entry is only in its memory. A new leader [takes the most that any replica reports](hold-outlives-expiry-after-election.md), but it cannot wait for one that is paused or
cut off. So to those two the outage is a full stop. When the third returns, the leap is already in the log.

**Fix.** A replica that applies an entry notices if it saw more time pass before it than the log says (`Outages`). It then tells its shard, in a command, how much has really passed since the entry before. From cluster version 5 the shard counts
that much of the leap as seen (`Witnessed`), and the sweep ends the holds that lived through it so much sooner. The leap itself stays, since the index of holds is ordered by it. The word is a lower bound, so repeating it adds nothing. It is taken only for a leap of up to a minute,
as a leader's stopwatch is. [Clocks that are behind](witness-ignored-after-slow-time.md) needed more.

At first a replica counted from when it had applied the entry, so one that was already behind said nothing. The tester of the fix, a model, saw that. It now counts from when the entry was written, as far as it knows
(`LedgerTimeTest.soDoesOneWhoseWitnessWasBehindBeforeTheOutage`).

**What is left.** A hold whose `expires` comes before the third returns keeps its funds for up to the outage longer. It can be voided and cannot be captured, and a debit that needs its funds [gets 503](expired-hold-refuses-debit.md).
Take two runs. In one, the two replicas are stopped for 4 s. In the other they are stopped for 1 s, and start with clocks that are 3 s ahead. They have the same files and readings in both, so they act alike. Ending the hold on time in the first
ends it early in the second, and a capture could not get those funds back. Waiting for the third would stop a shard whenever two restart beside a dead node.

These other sources of the outage's length were looked at, and none would do.

| Source | Why not |
|---|---|
| The machine's uptime, which outlasts a process | It could serve if the machines stay up. But a new process would need the reading at its last entry, and the same outage with a reboot leaves nothing. It would also age holds in a full stop, which the promises rule out |
| Another shard's nodes, or a caller | The test's cluster has no other node, and a caller's clock is not trusted |
| Asking the third after the election | That is the fix above, and needs its return |

**Tests.** `LedgerTimeTest.soDoesOneThatIsElectedWhileThatReplicaIsCutOff` and `thatReplicaVouchesForNoMoreThanItSaw`, and `ClockJumpsTest.aWitnessOfAStopAgesOnlyTheHoldsFromBeforeItAndOnlyOnce`.
`LedgerTimeTest.whileThatReplicaStaysAwayAHoldEndsOnTime` is expected to fail.

**Cost.** Each replica reads its monotonic clock once more for each entry. It is a rule that an upgraded cluster gets at `finalize`.
