# Ending a forced quorum that only some shards obeyed

## The problem

Shards that are forced together obey in separate writes, so [they can part](checking-an-order.md#copies-that-are-parted). The one that obeyed cannot go back. In 0.8.0 the other could then come to hold a move of slots that the first
lacked in three ways, and each ended in a restore. Its survivor fetched the archive, its survivor was lost, or its lost nodes returned. Three of 9,000 seeds of losses never ended for that reason.

## The rule

A shard that has obeyed and is still in doubt is a **dependant** of every shard whose force request it remembers. A state **fits** if no dependant lacks a milestone that it remembers. That is the force request's own test, asked earlier.

- An election with no sure voter asks every node for dependants, beside its question about lineages. A candidate that does not fit does not stand.
- A fetch replays the archived log while it fits, and the replica takes that state. One that is beyond it sets its files aside and goes back.
- A replica that fits and has the archive inherits the ids of the force requests, so it can stand in for a lost survivor.

| Option | Result |
|---|---|
| Record each survivor's end in the force request, and fetch exactly that far | Our first plan, and not built. It needs a new log entry and an upload of the tail. It also discards archived payments when no slot has moved, which a second command keeps today |
| Cut the log at the dependant's last time, as a restore would | Not built. Two dependants have two times, and a tail's times prove nothing |
| Let the dependant repeat the lost move | Not built. It alone would help once the lost nodes serve. But it is the mending of 0.5.0, which [lost an opening balance](milestones.md#the-options) in the model, and knows nothing of payout terms or charge files |
| Never hold a force request's id against a copy | Not built. By reading it is safe, since every mending spreads the forced quorums before it searches. But with no archive nothing fences the first survivor, and two tests demand that refusal |
| **Take as much as fits** | Chosen. It stores nothing new, loses nothing unless a move is at stake, and then loses less than the restore would |

The answers come from any replica, with its uncommitted entries tried out, since a lone survivor that has rebooted has no leader. A dependant is passed over if either side has missed a forced quorum that was really made.
Otherwise a survivor that was given up could have a sound shard cut back.

**A wrong guess.** If the search for that state failed, the first version went on with the ordinary fetch, since the replica could always go back later. The damage that stops the search stops that too. One of the first 60 seeds showed it
once their operator killed the later survivor on purpose. A fetch now takes no state that does not fit.

**Two shards that have yet to obey** must fit each other too, which two more of those 300 seeds showed. Stopping each at its next move would lose payments where both archives have that move. So a replica that has been refitted
answers as a dependant itself, and a second command takes the other back. A third seed showed a replica that inherited the ids from a dependant which it could never go with, so that its refusal gave the wrong advice.

## What it costs

- The payments after the move are lost, though the archive has them. The operator had given them up with `--archive none`, and the command says so again.
- Such a fetch replays the log twice, and reads the milestones after each entry. We have not timed that on a large shard.
- In a cluster of several shards, each node calls every other once more before an election with no sure voter, as after a loss of power. The calls go beside the others, and by the same relays.
- A survivor now becomes unsure as its check begins even with no archive, or its vote would spare that election from asking.

## What stays open

- Lost nodes that reach neither the forced shard nor a fence cannot tell this from a loss of power, and serve. The forced shard is then stranded as before (`PartedForceRequestsTest`).
- With no archive, no other replica can take a lost survivor's place.
- Only milestones are compared. A dependant that was a deposed leader may have kept an entry which the fetched log contradicts, and its mending then strands it. No seed has shown that.

## Two waits that we left

**A lone survivor that reboots** still waits for every node or a second force request. The plan was to mark the archive before the first new member joins, and to let a survivor serve if it finds no mark.
But `OneHistoryTest.aSurvivorsDiskFromBeforeOthersJoinedDoesNotServeOnItsFence` has members join and serve during an outage of the archive, and its survivor then reads the same disk and the same archive as after a plain reboot.
So either an outage keeps a forced shard at one voter, just when nothing else holds its payments, or a reboot waits. Letting them join only as learners does not help: a survivor whose disk went back would then serve without what they had copied.
We kept the wait, since it risks no payment.

**The last copy that missed a forced quorum** still cannot be forced. It may hold committed entries that the first survivor lacked, and the other shards' mendings have since freed those keys. Only a tail can be cut, and no shard keeps where the first
survivor's log ended once its fence has expired. So nothing shows that the copy is merely older. This was reasoned out and not built again, after [the earlier attempt](one-history.md).

## Seeds

All ran on one core each of a busy machine. In the **harsh** runs the operator kills the other survivors as soon as one has obeyed. That operator is not in the simulation.

| Code | Seeds | Passed | Failed | Core-seconds each |
|---|---|---|---|---|
| ff9906f5a | Losses from 130051000000 | 593 | 7 | 2.5 |
| ff9906f5a | Restores from 130052000000 | 398 | 2 | 1.7 |
| The first version | Losses from 130053000000 | 400 | 0 | 2.6 |
| The first version | Restores from 130054000000 | 500 | 0 | 1.5 |
| The first version | Harsh losses from 130055000000 | 295 | 5 | 3.6 |
| About d77886d6b | Losses from 130056000000 | 110 | 0 | 3.7 |
| About d77886d6b | Harsh restores from 130057000000 | 169 | 1 | 2.6 |
| With every fix | Losses from 130059000000 | 140 | 0 | 3.8 |
| With every fix | Harsh restores from 130058000000 | 220 | 0 | 2.5 |

Of the first nine failures, two were [tied clocks](bugs/status-misses-a-tie-within-a-shard.md) and one [a damaged checkpoint](bugs/damaged-checkpoint-beyond-the-log.md). In six the judge held a restored ledger's leaps against its new machines' clocks.
Four of the harsh failures are told of above. In the fifth the operator chose the wrong `--prefer`, and in the sixth it kept stopping the survivor that it should have forced. Each change shifts the seeds, so the scripted tests are the evidence for those fixes.

The judges of [the five other seeds that failed in 0.8.0](fault-runs-of-0.8.0.md#seeds) are mended too. In 94001000424 the decline was true: the slots arrived in entry 36, in the very turn in which a leap of the clock deposed that leader, and the judge looked only at leaders.
