# A leader that was short of CPU kept the lead for 20 s

**Found by** the developer who [ran the peak on 24 machines](../a-slow-leader.md), a model.

**How it showed.** Other work took most of a leader's core in short turns. Its timers were hardly late, so it did not count as stalled, and its shard fell behind.

**Cause.** The [rule that sees this](../withheld-time.md) had been taken out, because it moved the lead after all machines had been starved alike. A node is meant to tell of its stalls for 2 s longer than it acts on them.
But the remembered figure itself prolonged the acting, so both ended in the same second. A leader that forgot a few milliseconds after a neighbour then took that one for far better.

**Fix.** The rule is back, and only present stalls prolong the acting. Its new field is one that 0.6.0 passes over.

**Tests.** `SlowMachineTest.leadershipStaysWhenAllMachinesAreStarvedAlike` failed with the rule as it was. It now plays twelve seeds, and 200 passed once.
`aLeaderThatGetsAThirdOfItsCoreInShortTurnsHandsOverWithinASecondAndOnlyOnce` came back with the rule.

Three real nodes had a core each, under 4,000 payments a second. Four busy processes then joined a core for 40 s. Each row is one run.

| Starved | Rule | Outcome |
|---|---|---|
| The leader | 0.6.0's | The lead left after 22 s, and came back 7 s later. The p99 reached 598 ms |
| The leader | This one | It left after 0.33 s, and came back 12 s after the end. One second had a p99 of 234 ms |
| All three | This one | It stayed |

**On shared cores.** A fault run with all nodes on four full cores then made 71 hand-overs in seven minutes, and nodes sent their callers away for a second at a time. A neighbour told only of its last second, and a node whose compilers are
busy measures no stalls at all. A node now tells of its worst second in the last twelve (`aNeighboursCalmMomentDoesNotMakeItBetterOff`), and a cold neighbour is no evidence. The simulation has no compilers, so that last part has no test.

**Cost.** One loop reads a file of the kernel's about 40 times a second. A node that sends its callers elsewhere cuts their streams.

**What is left.** A processor that is simply slower withholds nothing, and is judged by a median of 15 s.

**Short stops.** An independent tester, a model, stopped a lightly loaded leader for 14 ms of every 20, and it kept the lead for 17 s or more, while payments took about 7 ms. With 70 ms of every 100 the lead moved in 0.2 s.
A stopped process shows only as its timer's lateness, which is small for short stops. The timer fell due every 25 ms on average and was then 4 ms late, which is under the fifth that counts as harm.
So once it is 5 ms late, and neither work nor a wait for a core explains that, the next eight waits are a tenth as long. A node that is never stopped samples as before.
`aLeaderThatIsStoppedForMostOfEveryTwentyMillisecondsHandsOver` failed before, and `leadershipStaysWhenAllMachinesAreThrottledAlike` guards the other side. Stops of under 10 ms can still go unnoticed, and delay a step by no more than that.
