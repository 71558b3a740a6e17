# Replacing a voter

**The problem.** A shard of three had four voters while one replaced another, two of them in one zone. If that zone failed then, the other two were no majority, and the shard waited for
the zone or for a forced quorum. The window was a few round trips, but as long as an outage of shard 0 or a copy's comparison. Five replicas in three zones had the same window.

| Option | Result |
|---|---|
| Shorten the window | Done [earlier](bugs/one-death-stops-shard-0.md). It cannot reach zero |
| Remove the old voter first | Worse, by counting. Two voters need each other, so two zones can stop the shard where one could |
| Other orders of single changes | None exists. Each passes through two or four voters, and in three zones one zone then has half |
| Swap both in one entry | Unsafe. The old voter and one other share no node with the new voter and the third |
| **Joint consensus for one pair** | Chosen |

**The design.** The entry that promotes the successor names the pair (`Membership.Joint`). A quorum must then pass the one rule of `Quorum` twice, without the one and without the other. So
every quorum is one of the members before and one of those after, with whatever trust and standing, and no new argument about unsure replicas is needed. Removing either ends the joint.
Any other change of voters first takes a step to four plain voters.

Both nodes stay in the list of voters. Whatever else counts voters, such as the check before a stop, asks for three of four as before, which is only cautious. Two places had to follow, so that the
other zones can serve by themselves: an election's sure majority, and the number of clocks that an entry needs.

We had turned joint consensus down twice because it "would change the one quorum rule". That was a wrong guess. It calls the rule twice, and costs one line there.

It is used only where both nodes are in one zone, and from cluster version 9. A move between zones, or without zones, has plain voters as before.

**Evidence.** `ZoneLostInAMoveTest` kills a zone at the moment when both vote. Six of its nine cases failed before. `AdversaryTest` has a new case with joints, among deactivations and disks that go back.
100,000 seeds of it passed for each of three and five voters. We planted three bugs, and ran 6,000 seeds on each. The figures are the first seeds that failed.

| Planted bug | 3 | 5 |
|---|---|---|
| Only the new voters are counted | 179 | 1,748 |
| Only the old voters are counted | 1,885 | - |
| Another voter is removed straight from a joint | - | - |

So the default 500 seeds are weak here, and `QuorumRulesTest` states these three rules directly.
