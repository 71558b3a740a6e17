# A hold lasts longer if the only replica that saw an outage is out of reach

**Open.** **Found by** the fixer of hangs, a model, while tracing a tester's note that holds had expired 10 to 19 s late under overlapping faults.

**How it showed.** The tester's load was run five times on real processes, with three faults at once, and its checker was given three more checks: that no read and no refusal counts a hold that
expired over a second before. Expiry records came up to 39 s late, and they were of three kinds.

| The hold expired | Answers |
|---|---|
| While its shard had no leader, and its record came with the next leader. Nearly all were so | Right |
| After all three replicas had restarted within one outage | It kept its funds for the time that none saw, as the promises say |
| After two had restarted, and elected a leader while the third was paused | It kept its funds for up to 6 s more, of which about 3 s had been seen. Two balances showed it, and one request got a recorded 402 |

**Cause.** What a replica has seen since the last entry is only in its memory. A new leader [takes the most that any replica reports](hold-outlives-expiry-after-election.md), but it cannot wait for one that is paused or
cut off. So to those two the outage is a full stop. When the third returns, the leap is already in the log.

**What was considered.** None of these was built.

| Option | Why not |
|---|---|
| Wait for the third replica | A shard would stop whenever two restart beside a dead node |
| Go by the date for a short outage | Nodes that start with their clocks ahead would release funds early, which a capture could then not get back |
| Shorten the leap when the third returns | The index of holds is ordered by the leaps before each, so later holds would have to be indexed again |
| Save what was seen | It would cover only the time until each stopped, and not a replica that was cut off throughout |

The error is always towards keeping funds, and is at most the length of the outage. The hold can be voided, and cannot be captured. A debit that needs its funds [now gets 503](expired-hold-refuses-debit.md).

**Test.** `LedgerTimeTest.soDoesOneThatIsElectedWhileThatReplicaIsCutOff`, which is expected to fail.
