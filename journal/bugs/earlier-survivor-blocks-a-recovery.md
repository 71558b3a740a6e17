# An earlier survivor kept a shard from recovering from a loss of power

**Found by** a second reviewer, a model, who scripted the return of lost nodes. It was a known issue from then on.

**How it showed.** A cluster with no archive forced one node twice, lost it, and forced another. The first was started again, against the runbook, and waited for an empty disk while the shard served.
After a loss of power the shard elected nobody until that node had one.

**Cause.** There were two, and we knew only of the first.

- The earlier survivor's lineage was forced more often, and the present one later. An unsure election waits beside such a lineage, since it may be the later one on a slow clock.
- The leader had made that node a learner, which never answered. Two unsure voters need their learners' answers too.

**Fix.** A replica with no leader that hears from the leader of such a lineage **yields** to it, and notes that on its disk. It keeps its files, stands again only by a force request, and shows the other lineage to
every lookout. So it no longer holds up that lineage, and still warns any older one. A leader drops a learner that answers from another lineage, and invites it again ten seconds later.

| Not chosen | Why |
|---|---|
| The serving nodes note the lineage that they have seen given up | That lineage could serve again while they are away, and they would then pass it over |
| The earlier survivor sets its files aside and joins | If it is in truth the later one, that discards its payments with no operator's word |
| It answers as an empty learner would | Commits and reads need that answer too, so it would have to play a whole replica |

**Test.** `ReturningNodesTest.aShardRecoversFromALossOfPowerBesideAnEarlierSurvivorThatWasForcedMoreOften`, and the three after it.

**Cost.** A survivor that has yielded needs a force request if the other nodes are then given up. The shard still waits for an empty disk if the earlier survivor starts only after the loss of power, since nothing then tells it
from a later one on a slow clock. So it does if the power fails in the round trip for which that node is a learner again.
