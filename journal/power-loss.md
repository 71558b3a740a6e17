# Why a request waited 155 s

## Problem

A run of `chaos --against` on three separate machines kept every promise through partitions, a pause and losses of power. One request
waited 155 s, far longer than any fault, and its logs were not kept.

## Finding it

We ran it again, with a loss of power on all three nodes twice, and a start 3 s after each. Every run kept every promise.

| Machines | Payments a second | Between the losses | Longest wait |
|---|---|---|---|
| Two cores, with six other faults | 1,500 | 40 s | 33 s |
| One core | 1,000 | 70 s | **132 s** |
| One core, with a class archive, resident accounts and a cheaper request | 1,000 | 70 s | 78 s |
| The same, and replaying before listening | 1,000 | 70 s | 91 s |

Each row is one run on its own machines. Nothing was stuck. The run of 132 s adds up as follows.

1. **Starting took 11-15 s,** with a profiler attached. Then **replaying the logs took up to 16 s** more. A checkpoint is due after 3 s of
   applying, but that is warm time, and for each of three shards on one core. The compilers took 40% of the CPU meanwhile.
2. **The backlog drained slowly.** With its races and readers, `chaos` keeps three one-core machines nearly full: its median was 160 ms before
   any fault. Cold, they managed 1,300-2,400 payments a second against the 1,170 that went on arriving.
3. **The second loss came before the first backlog had cleared,** and so added to the same waits.
4. **A retry goes to the back of the client's queue,** which was 30 s long. Medians were 35 s, and a request that failed three times waited four times that.

Waits of 2, 4, 6 and 8 s during partitions are the client's own. It keeps calling the node that is cut off, on purpose, with a timeout of 2 s.

## What changed

A node did not wait for a shard that had no leader, and after a loss of power on all, none has one. So it listened at once, and callers
competed with its replay. In the run of 78 s a leader served two shards while its third took 17 s longer to replay, though a follower had
long finished. A node now replays its own log before it listens. All shards then had a leader 25 and 19 s after the start, against 38 and
29 s. **The longest wait did not fall,** so the gain is not proven.

## What is left

The wait is now explained, and is still over a minute on full one-core machines. A restart is bound by CPU: on idle machines with one
shard each, the compilers took a third of the core and the loop under a third, and a replica was following 14 s after its start.

| Option | Why not yet |
|---|---|
| A checkpoint every 15 s, wherever replay would take over half a second | It would cut the replay of a moderately busy shard about fourfold. It adds flushes on every node, whose cost to the tail we have not measured, and the log is kept only back to the checkpoint before last |
| A leader that is still replaying hands over to a follower that has finished | After a loss of power only the longest log can win an election, so it has to be a hand-over. A leader does not know how much its followers have applied |

On 96 machines at 25,000 payments a second through the client, answers began 12 and 14 s after the start in two runs, but recovery was poor. In the
second, the last shard had its leader after 36 s and the last node listened after 50. Nineteen nodes began to warm up, since their neighbours
were serving by then. The four generators' cores were full of two million retries, and the longest wait was 98 s.

## What would shorten it

The goal for three one-core nodes that are all killed under the mix at 25,000 a second is first answers in 5 s, and no backlog after 20. `tools/drills/hardship.sh all-killed` ran five trial builds at a time on the
benchmark machine, each three times. Runs that a disturbed host kept from finishing are left out. The ahead-of-time cache was trained for 20 s on the same load.

| | First answers, s | Clear, s |
|---|---|---|
| 0.5.0, in another sitting and with no archive of classes | 15, 12, 13 | 57, 45, 45 |
| An archive of classes, as the launcher makes | 12 | 53 |
| The ahead-of-time cache | 14 | 47 |
| That without its profiles | 14 | 51 |
| The cache, and the optimizing compiler at full priority | 11 | 52 |
| The cache, and the quick compiler alone | 7 | 47 |
| The cache, and a checkpoint after 1 s of applying, not 3 | 9, 9, 8 | 45, 45, 49 |
| That, and full priority | 10, 11, 10 | 47, 54, 47 |
| The same with the archive in place of the cache | 13, 12 | 46, 50 |
| The cache, 1 s and full priority, with methods kept longer at the second tier | 11, 9, 10 | 45, 48, 55 |
| **The cache, 1 s and full priority, with inlining at 80 and 500** | 7, 9, 9 | 33, 36, 35 |
| That inlining alone, beside the first row | 17, 14, 15 | 65, 47, 45 |

No single change helped, and all four together still miss the goal. The compilers took 42% of the core in a profile of a start, and the cluster is slower than its load until about the twentieth second. It then has only some 10,000 payments a second to spare.
None was adopted. That inlining cost warm nodes 3% of their batched rate and 0-13% of the mix. Checkpoints that come three times as often make more merges all the time.
The cache needs a recorded run, which pauses the node when it is written, and JDK 25's cache holds no compiled code. One that did would change this.

## A node that could never restart

The first loss of power on 96 machines left 95 of them failing at their start, and the other had failed in the same way two minutes
earlier. A node makes its class archive once it has run for 90 s, with the JVM's finalization on. Another change, made within the same
minutes, had turned finalization off for nodes, and Netty's allocator could then not be loaded from the archive. No test restarted a node that
had run so long. The option is gone.

## Wrong guesses

- I read the changes of leader after a restart as elections that kept failing. Most were leadership going back to its preferred node.
- I expected the loop's rests to slow the replay. The machines had no idle time at all.
