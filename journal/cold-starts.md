# Where a cold node's seconds go

## Problem

Three one-core nodes that are killed at 25,000 payments a second should answer within 5 s and clear their backlog within 20. [They took 6 to 10 and 29 to 55](figures-of-0.6.0.md#failures-at-the-peak).
Their capacity 30 s after a cold start also seemed 8 to 35% below 0.5.0's.

**Three small changes spare a restart some work, but no option showed a gain in either time, and both goals stay missed.** The capacity is not lower after 30 s. It probably is in the first 20.

## Method

[`round.sh`](trials/restarts/round.sh) ran five clusters side by side on a 32-core machine that ran nothing else. Their generators shared 17 cores. Rounds A and B took turns, three times each, and slashes separate the runs.
The archives were made beforehand, from a restart under load. The mix ran for only 23 s before the kill, and ended 32 s after it, so every time to clear is too favourable and serves only to compare rows.

Shares of CPU are from single profiles on a busy machine, whose cores differed in speed by a third from one run to the next.

## Capacity against 0.5.0

Payments alone ran flat out through the client, from cold. The threads' CPU is in seconds for one node, and misses workers that had ended.

| Build, and round | Thousands a second, 0 to 20 s | 20 to 30 s | 30 to 50 s | Quick compiler | Optimizing compiler |
|---|---|---|---|---|---|
| 0.5.0, A | 62 / 78 / 79 | 90 / 116 / 96 | 104 / 110 / 104 | 2.7 / 2.6 / 2.6 | 8.7 / 8.7 / 8.4 |
| Before, B | 53 / 59 / 73 | 87 / 92 / 93 | 104 / 130 / 105 | 3.3 / 3.2 / 3.3 | 9.3 / 9.0 / 8.9 |
| **Now**, B | 58 / 53 / 64 | 86 / 76 / 99 | 104 / 125 / 117 | 2.7 / 2.6 / 2.7 | 9.3 / 9.4 / 9.5 |
| Later optimizing at a niceness of 0, A | 50 / 79 / 78 | 91 / 102 / 106 | 100 / 106 / 108 | 2.4 / 2.2 / 2.2 | 6.2 / 5.8 / 5.3 |

So 0.6.0 reaches at least the same rate, about ten seconds later. The floods measure capacity at 25 to 31 s, which is on that slope. The early ranges overlap, but two pairs on the busy machine also had 12 and 22% less in the first 20 s.
A profile of each release showed no single cause:

- There is more code to compile.
- The sums for the trial balance, which 0.5.0 lacks, took 0.7 s of each node's first 50, with their compilation.
- Merges took 0.9 s against 0.5, probably since early checkpoints write more small runs.
- A read on a worker first builds a copy of the shard's parts, which took 0.3 s.

## The first 27 s after all are killed

| What | Seconds of one core |
|---|---|
| The loop, with a sixth of its samples in the interpreter | 10.1 |
| The optimizing compiler | 6.2 |
| Reads on workers, flushes, merges, the log and the audit | 4.8 |
| The quick compiler | 3.6 |
| The main thread, here with no archive of classes | 1.7 |

Touching the heap took up to 2 s by the kernel's count, most of which the profile missed.

No huge method is to blame. The dearest compilation, `Documents.endPayment`, was 6% of the optimizing compiler's time. A node that stayed a follower deoptimized 301 times, against 17,000 lines in its log of compilations.
We did not count them on one that became leader.

With an archive of classes, a replica opens after 2.5 to 4 s, of which the launcher takes 0.2. It then replays for about 3 s, in which the loop has under half of the core and the compilers most of the rest.
When one node is dead and a second restarts, there is a leader 0.1 s after that opening. But it gives no answer that a second replica has not confirmed, so callers wait for the replay too.

## What changed

| Change | By itself |
|---|---|
| A sealed type's coders are generated on first use | A start generates 150, where it generated 448. Those and the compiling of their generator had been about a fifth of a start's profile |
| The heap is touched in a hurry only 48 MB ahead of its use, and otherwise at 4 MB a second | 0.3 s of CPU before the node listens, against 0.7 to 1.45 |
| On one core, `C1MaxInlineSize=15`, and `StackMapGenerator.processBlock` is never compiled | The quick compiler took 2.2 s against 3.2, in one pair with other options too. That one method had taken 0.2 to 0.4 s of the other compiler |

## Options

| All are killed, and round | First answer, s | Clear, s | Quick compiler in 20 s | Optimizing compiler |
|---|---|---|---|---|
| Before, A | 8.4 / 10.5 / 8.7 | 46 / 41 / 38 | 3.0 / 2.9 / 3.0 | 4.3 / 4.4 / 4.1 |
| **Now**, A | 8.5 / 8.3 / 10.0 | 45 / 38 / 40 | 2.6 / 2.5 / 2.6 | 4.2 / 3.9 / 4.6 |
| That, and later optimizing: thresholds ten times higher, B | 8.8 / 8.9 / 8.3 | 43 / 34 / 41 | 2.3 / 2.3 / 2.3 | 3.9 / 3.6 / 3.8 |
| That, at a niceness of 0, A | 9.4 / 8.5 / 8.1 | 44 / 36 / 38 | 2.2 / 2.2 / 2.3 | 4.7 / 4.7 / 5.0 |
| Now, with JDK 25's ahead-of-time cache and its profiles, B | 7.9 / 7.6 / 8.1 | 47 / 37 / 43 | 1.9 / 2.0 / 1.9 | 4.9 / 4.7 / 5.0 |

Every answer and final balance was right. With later optimizing, a second kill was answered after 6.9 / 7.5 / 6.2 s.

**Later optimizing is not used.** It may restore 0.5.0's first 20 s. But the code that runs once for a log entry then stays slow for minutes. Half a minute after new nodes began to take 5,000 payments a second, their median was 6.2 ms against 2.8 (one run each).

**The cache is still not used.** This one was recorded by a real node in a real restart, which is the best case, and it gained under a second. JDK 25.0.3 can end a recording in a running JVM, with `jcmd AOT.end_recording`,
so a node could train itself with no second cluster. We did not try that, since it would stop a voter while it writes 60 MB.

These were tried in single runs on the busy machine, and did not stand out from its noise:

- Turning off the optimizing compiler's unrolling, unswitching and vectorizing of loops.
- Less profiling of types, or always profiling.
- Compiling concatenations without `invokedynamic`, which with the lazy coders cut the generated method-handle classes from 421 to 246.
- Linking the archived classes ahead, which also leaves picocli's classes out of the archive.

## A partition's backlog

Little is done twice. In one run at 18,000 a second, the client counted 478,000 resends, but the nodes replayed only 45,000 payments beside 928,000 new ones. Of their CPU in the backlog, the loops took 54%, the compilers 18%,
flushes and merges 11%, and the urgent workers 10%, mostly for reads of rows that had left memory. Two cores were too few for that run's generator, so its time says nothing.

## Wrong guesses

- A lighter load, of payments and reads from a script, finished a fixed job from cold in 26 s with the compilers' options and in 36 to 40 s without. We took that for a gain of a quarter. The mix through the client showed none, and the busy machine's speed had changed between some of those runs.
- We expected the archive of classes to gain from being made under G1. It came out at the same size, and was no quicker.
