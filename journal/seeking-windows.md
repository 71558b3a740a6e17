# Seeking the rare moments, and 800,000 seeds

## Problem

[The whole-node simulation](whole-node-simulation.md) missed 20 of 29 removed syncs and six other planted bugs, and had run 2,000 seeds at most.

## Syncs

Nearly every change to a disk is a write of a log, so a crash at a random change almost never meets a rename or a deletion.

| Option | Outcome |
|---|---|
| More seeds | Not tried. Some syncs matter only if a kill at one step is followed by a power loss at another |
| A scripted crash test for each sync | It finds only what its author thought of |
| **Count pairs of successive changes, and look at the rare pairs** | Chosen. At a rare pair we ask a twin of the disk what a power loss would leave, and some seeds kill the process just before a sync |

Reading each sync showed twelve that another repeats or that nothing needs, and they are gone. Two of those needed a small change to become so: a log gives up
no file before its first write, and it always renames a file before deleting it. All of this assumes that a rename is atomic.

A drill now makes each remaining place do nothing in turn. Of 20, it catches 12 within 7 seeds, and the others at seeds 22, 28, 126, 145 and 198. Four are caught by
the rule that no file is renamed unsynced, and not by a loss. Three in the store's working directory were missed in 400 seeds. We believe that two of them are redundant
for a node, but they were kept for other users of the store. The third needs a kill at one step and reordered names. A run's periodic sync is never reached.

Two were missed at first for the simulation's own faults. It spent all its kills within 20 ms of the first, on the same few windows, and a sync of one directory
dragged along every earlier change in any directory that a rename had joined to it.

## The six other plants

| Planted bug | First failing seed |
|---|---|
| An expired hold that is not yet swept still holds | 1, by the stricter model |
| Another node's disk is accepted | 23 |
| The witness's age is ignored | 138, now that an old disk returns just when its vote is needed |
| A jump of the clocks ages keys | The second seed with short keys |
| Freezing a part checks neither epoch nor counters | Missed by 800 seeds of whole nodes. Seed 147 of bare shards |
| All drafts of checkpoints share a name | Missed by 800. A scripted test of consensus catches it |

## What the seeds found

Batches of about 16,000, 10,000, 100,000 and 806,000 seeds ran on eight-core machines. The last was meant to be a million, and was stopped for its cost.

| Bug | Seen |
|---|---|
| A damaged leader that could not commit, since a follower needed its damaged file, never made way | 4 times in the first two batches |
| A kill in the deletion of a replica, and then a power loss, brought back half of its log | 3 times in those |
| After shard 0 was forced, a new shard was founded twice by different lists, and its replicas disagreed on the members for good. A node whose addition was lost kept failing | 4 times in those |
| A capture was dated after its hold's expiry, in two ways | About 1 in 3,000, and then 1 in 100,000 |
| The audit raised a false finding for a sub-account that was opened just after its view | About 1 audited seed in 50 |
| A file that rotted before its checkpoint matched the manifest, and spread to whoever copied it | 1 in 100,000 |
| The map dropped a node that was still a learner. It deleted its replica, and four unsure voters waited for it for ever | 1 in 100,000 |
| A rebuilt replica showed as caught up a moment before its mark of damage had left the disk | 1 in 100,000 |
| A copy whose own staged file had rotted was refused for ever. The fix for spreading rot had brought this in | 32 in 806,000 |
| The health check threw for a shard that a forced quorum had taken out of the map | 11 in 806,000 |
| **After two restores of one disk, a copy from the abandoned branch had as many writes as the witness had counted.** It voted at once, and a leader was elected that lacked commits. A log now takes a new id whenever it may be an old copy | 1 in 806,000 |

The 44 seeds of the last three rows pass on the same build with only the fixes added. Five more were the simulation's own: a cloned disk took the node's
configuration with it, and a founder that had missed its founding was not counted as an empty disk. Twelve were open when the run ended:

- Nine ran out of time while many readers paged through lists in tiny pages. Those that we looked at were still getting answers, from the one worker that serves bulky reads.
- In one, aimed kills voided five orders to force a quorum in a row.
- In two, with all clocks jumping, the model rejects the order of a notification. In the one that we read, a refund by key got 202 just after its payment was answered, and was applied 3.7 s later. That was the product's fault, and [both now pass](parked-notices.md#wrong-guesses).

## Cost

Eight threads in one JVM left 40% of the cores idle, because closing a shared arena stops every thread. One JVM for each core took 0.9 s a seed, and 0.72 s with fewer
slow accidents, large clusters and tiny checkpoints. More stories brought it back to about 0.9 s. Each figure includes compiling. The profile is flat.

## What did not work out

- **Consensus is about 5% of a one-core node's CPU** under load, in two profiles, of which the log's write and sync are 1.4-2%. Removing some garbage from each turn changed a
  simulated entry's time by less than the noise (14.8-17.2 µs before, 14.8-15.2 after). An entry takes 2.15 messages with a spare.
- **An idle one-core node with three shards took 6% of its core** a minute after its start: 2% compiling, and 3-3.5% on a loop that wakes 200 times a second. No part
  was over 8% of that. Getting under 1% needs shards that stop their heartbeats when idle, which was not built.
- **Failover** took 232, 259 and 329 ms after a kill, and 286, 319 and 354 ms after a pause, at 10,000 payments a second of the mix, with three nodes and the load
  on one eight-core machine. In one run's log the election itself took 11 ms. We left the timeout at 200 ms.
- **A new cluster still waits for all its founders.** [The story against a majority](coming-back.md#the-first-start) needs only one lost disk, so no model could show it safe.

## A second run, after the fixes

115,200 seeds on a7cf54a gave five failures. Three waited in vain for every answer, and the two of them that we read were lists again. In 33882339 a
log's directory vanished under a running replica, which looked like a deletion by the product. A node that the story had declared lost had been restarted
at that instant by an aimed crash, and the story later erased its disk. Seed 33816371, whose cluster did not get well, had the same cause. Both pass
now that only a stopped node is erased.
