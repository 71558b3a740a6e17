# Failures at the peak

## Problem

Failures cost no money, but too much time. After all three nodes were killed at 25,000 payments a second, the first answer took 14 to 17 s and the backlog 45 to 65 s, where the goals are 5 and 20.
Each goal is now a hardship of `tools/drills/hardship.sh`, on three one-core nodes.

## Results

[The release's figures](figures-of-0.6.0.md#failures-at-the-peak) came later, with three runs of each on a quiet machine.

The two releases took turns on a shared 32-core machine whose load average was 40 to 78. 0.6.0 was a development build from a few commits before dd823700, and made the load for both. Each figure is one run, and
**most rows lack the three runs that would establish a gain.** A stand-in for `timeout` let both launchers make their archives of classes after 13 s, not 90.

| Hardship | Measure | 0.5.0 | 0.6.0 | Goal |
|---|---|---|---|---|
| `second-paused` | First answer, s | None in 30, three times | 0.2, 0.2, 0.1 | 2: met |
| `second-killed` | First answer, s | 9.5, 11.5 | 7.5, 9.3, 10.9 | 4: missed |
| `slow-leader` | Worst second's p99, ms | 4,784 | 831 | 500: met from the third second |
| | Named by `status` | No | Yes | Met |
| `partition` | Clear, s | 25 | 21 | 15: missed |
| `all-killed` | First answer, s | 26.0, 7.5 | 8.3, 6.1 | 5: missed |
| | Clear, s | 84, 32 | 36, 32 | 20: missed |
| `flood` | Served, of capacity | 108% of 92,000 | 77% of 109,000 | 70%: met |
| | Unanswered | 751,000 | 63,000 | None: missed |
| | Longest wait, s | 4.4 | 4.3 | 3: missed |
| | Slow seconds afterwards | 2 | 2 | 3: met |

Three more runs of `all-killed` are left out, since other clusters were found running on their cores. Their first answers took 28.5 and 25.3 s, and 29.9 with 0.5.0. The first run of 0.5.0 in the table may have met the same.
Its second was probably killed just after a checkpoint. `second-rebooted` and `client-flood` were not run.

Single runs on the quiet benchmark machine, with nearly the same code, gave 7.0 s for `second-killed` and 24 s for `partition`. There `slow-leader` had a p99 of 704, 1,622, 2,129 and 831 ms in its first four seconds, and at most 86 afterwards.

The partition's backlog is bound by capacity. Clearing it in 15 s takes 75,000 payments a second of the mix, and 21 s is 61,000.

## Where a restart's time goes

This is one core's profile, from a node that was killed and started with its archive of classes, on a busy machine.

| Seconds | What it does | Quick compiler | Optimizing compiler |
|---|---|---|---|
| 0 to 2 | Starts the JVM, and reads its options and settings | 24% | 16% |
| 2 to 3.6 | Checks its log, and loads 144,000 accounts | 20% | 14% |
| 3.6 to 7.4 | Replays, with a third of the loop's Java still interpreted | 20% | 16% |

No method has more than a few percent. In the first 20 s the compilers take 7 s of the core, and the payments that fall due meanwhile need 7 s more even on a warm node. So the goal of 20 s leaves
6 s for the start, the replay and all the slowness of code that is not yet compiled.

## Less to replay

A checkpoint came after 3 s of applying, which at this rate is up to 20 s of log, and a cold JVM replays at a fifth of the warm speed.

| Option | Outcome |
|---|---|
| Always after 0.5 s of applying | Used for the first trials below. It checkpoints most often when a node is cold or full, which is when it can least afford to. And the log was kept only back to the checkpoint before last, so a follower that restarted would have had to copy the store |
| Every few seconds by the clock | Not built, for the first of those reasons |
| **After 15 s times the share of the time spent applying, and at least 0.25 s of applying** | Chosen. A replica that applies for a sixth of the time checkpoints every 2.5 s, and from 45% the old rule comes first. These early checkpoints do not shorten the log |

By itself that took the first answer from 14.2 s to 7.4, and on a disturbed host from 15.8 to 9.4. The capacity for single payments was 114,000 a second without it and 118,000 with it (one run each). Its cost to the tail at moderate rates was not measured.

## What did not help

Each row ran twice on the benchmark machine, five clusters at a time, with three cores for each generator. A star marks the disturbed run. The load ended 32 s after the kill, so a time beyond that is too favourable,
and serves only to compare rows.

| With early checkpoints, and | First answer, s | Clear, s |
|---|---|---|
| **The archive of classes, as now** | 9.4\*, 7.4 | 46\*, 36 |
| JDK 25's ahead-of-time cache | 5.3, 6.2 | 34, 34 |
| That, with the optimizing compiler at a niceness of 10 | 6.5\*, 4.9 | 60\*, 37 |
| Only the quick compiler | 4.9, 8.0 | 40, 45 |
| Inlining at 80 and 500 | 7.5, 8.0 | 36, 35 |
| Both compilers' thresholds about five times higher | 7.0, 8.2 | 38, 39 |
| That, and the lower inlining | 10.4\*, 7.5 | 50\*, 37 |
| The optimizing compiler's twenty times higher | 11.7\*, 8.2 | 50\*, 42 |
| That, at a niceness of 0 | 7.2, 9.7 | 40, 43 |

**The ahead-of-time cache is still not used.** It brings the first answer forward by about 1.5 s, meets neither goal, and hardly changes the time to clear, since it stores profiles and not compiled code. Its price is a second JVM with three
servers on every machine after every upgrade. [The training](trials/ahead-of-time/Training.java) ran for 40 s with `-XX:AOTCacheOutput`. The nodes needed the diagnostic option `-XX:Tier0ProfileDelayFactor=1`, without which a method that training only saw
inlined is interpreted a hundred times longer. It is worth another look when a JDK caches compiled code.

These were tried side by side on one saved node, whose start and replay took 8 to 10 s on a busy machine. None changed that by more than the tenth by which runs differed:

- Linking the archived classes ahead.
- Not touching the heap in the background.
- Keeping the quick compiler from inlining accesses to memory segments, or any but the smallest methods.
- Less profiling in the quick compiler's code.

Holding code at the quick compiler's unprofiled level (`Tier3DelayOn=0`, with the optimizing compiler at a niceness of 15) served 419,000 requests in the first 20 s, against 743,000.

## Floods

Under five times their capacity, the nodes' answers and refusals both halved for a second every few seconds. The generator kept millions of waiting requests as objects, and its collections were the likely cause. It now keeps that backlog as a count, and still charges each wait from the due time.
With that change alone, the slow seconds after a flood went from four to two, and the unanswered requests from 211,000-878,000 in four runs to 0 and 63,000. That is a better instrument, and not a better node: 0.5.0 also recovers in two.
One more run, on cores that other work kept full, left 3.3 million unanswered.

| Refusals get | Served | Refused a second | Unanswered | Longest wait, s |
|---|---|---|---|---|
| **A quarter of the time** | 76%, 77% | 285,000, 303,000 | 0, 63,000 | 4.3, 4.3 |
| Three tenths, and a socket is not paused until its caller sends more | 66% | 369,000 | 0 | 3.05 |

So a node can still serve 70% or answer everything in 3 s, but not both, and the quarter stays. Both together need a refusal that costs about a quarter less. Most of its cost is the kernel's work for the socket, and parsing the head.

## Wrong guesses

- An earlier trial of the cache had seemed to halve both times. But the drill killed its nodes before they had made their archive of classes, so the cache was compared with nothing. The drill now waits for the archive.
- On a large machine the drill gave its one-core nodes the options of large ones, with no limits on inlining.
- Payments fall to half the offered rate for some seconds in every recovery, which looked like a collapse. The node is then serving the reads and notifications that had waited behind them.
- The generator needs about 60 µs for a payment of the mix in a backlog, so with two cores it was as full as the nodes.
