# Going on without a dead voter

## The problem

A replica that reboots is [unsure](sure-and-unsure.md), and counts for no majority until it has caught up. With one of three replicas dead, nobody
could make it sure again, so a reboot or a pause of 5.5 s stopped the shard until the dead one returned. A large cluster always has a dead machine.

## Options

The counter-examples came from a prototype: a model in C whose states were searched exhaustively, with messages lost, repeated and delayed without limit.

| Option | Result |
|---|---|
| Make the dead voter a learner, so that the other two are "all the voters" | Loses a payment in 17 steps. A logs C's demotion and nobody receives it. B and C commit, B's disk goes back, and A and B overrule them. It also sticks on one empty disk, and loses with two old disks of five |
| The same, with a promotion that both old voters must commit | Loses in 19 steps, since the promotion counts in elections before it is committed |
| Mark it as away in one step, or take it back in one | Loses in 14 to 18 steps, as do two steps of which the first is not committed |
| Let a benched voter count in a majority of sure ones | Loses in 20 steps. This is why the shard must wait when a cut-off voter returns after another has died |
| Leave voters that are away out of the quorum of all | Also serves when both others reboot. But two disks that go back to when C was away then lose payments while C runs and could have said so. Rejected |
| **Active, benched and away, a committed step at a time** | No wrong answer with 3 voters up to 3 terms and 7 entries, or 4 and 6, nor during a replacement, nor with 5 voters up to 2 terms and 4 entries. Chosen |

Each counter-example is a story in `StandingRulesTest`. `AdversaryTest` benches any voter at any time, so no timer is needed for safety.

## Choices that the model did not make

- **Ten seconds.** A process that restarts within five comes back sure, and benching it would only open the wait above.
- **Nobody may hear it.** A voter that only the leader cannot reach stands for election again and again, so the other follower hears it, and says so in its
  acknowledgements. Benching it would stop the shard if the leader then died. A voter that hears the leader and cannot answer stands for nothing, and is benched.
- **The rule is in the core,** and not with the other changes of members, which wait for entries to be applied. A leader that applies nothing can still bench.
- **A benched replica reports itself as catching up,** so health checks and rolling restarts wait for it with no code of their own.
- Our first version also counted the second in which a node is still "heard", and so benched after 11 s.

A voter that is away weakens one guard of a forced quorum. A peer that has agreed is unsure, and could now complete a majority with a node that the order
wrongly names as gone, if the survivor is the one that is away. That takes an order which names a running node, and is within the stated limit.

## Result

A forerunner of `tools/drills/hardship.sh second-paused` and `second-rebooted` ran once for each release, at 500 payments a second on four busy cores. After a pause of 5.5 s the shards served again in 0.7 s, and after a stop 5.1 s
from the start of the process. Release 0.5.0 served in neither case until the dead node was started.

## Benching sooner

For 0.7.0 we tried benching a voter after one second if its machine refuses connections. That is safe for the data, and `aGroupServesThoughASecondRebootsJustAfterOneHasDied` then passes. But it only moves the wait. Every plain
restart would bench its node, so a leader that died meanwhile would stop a shard that now goes on, and the log that the node lacks would no longer be kept. Five seconds, after which a node returns unsure anyway, leaves no time for a
process that was started in time to open its port. So it stays at ten. The other waits cannot be shortened, by the counter-examples above.
