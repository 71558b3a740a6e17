# The garbage collector and the compiler

## Problem

A node must hold p99 within 50 ms on one core as well as on many, and a pause of 200 ms looks like a dead leader. I began
with G1 and expected ZGC to win on many cores.

## Options

Commit ae04c08, whose store was still RocksDB, on a quiet 32-core machine: three nodes, the standard mix in batches of 200,
200,000 customers, three runs each. Each cell is the range of the runs, in ms. Both rates were near that commit's limit.

| collector | 8 cores a node, 50,000/s: p50 | p99 | 1 core a node, 4,000/s: p50 | p99 | resident MB there |
|---|---|---|---|---|---|
| G1, 15 ms goal | 109-7,041 | 627-9,699 | 65-71 | 153-181 | 523-719 |
| ZGC | 188-6,275 | 915-8,610 | 66-87 | 182-211 | 2,192-2,264 |
| Parallel, with a fixed 200 MB young generation | 45-151 | 329-570 | 56-68 | 110-140 | 593-597 |

G1 and ZGC each fell behind in their first run at 50,000/s.

On the purpose-built store, with 11 cores a node and batched payments flat out, one run of each gave:

| collector | payments/s | server CPU a payment |
|---|---|---|
| G1 | 418,000 | 47 µs |
| ZGC | 351,000 | 64 µs |
| Parallel, with a 1 GB young generation | 504,000 | 42 µs |

ZGC had the best tail on the standard mix at 25,000/s (p99 18 ms against G1's 62, one run each, on a noisy host).

So 0.1.0 used the parallel collector. Those runs were too short to reach a full collection.

### The full collection

One node took batched payments flat out for 30 s, with objects promoted after one collection to fill the old generation
sooner.

| | accounts | live after it | pause |
|---|---|---|---|
| 8 GB heap, 8 threads | 4 million | 2.3 GB | 206 ms |
| 2 GB heap, 1 thread | 3 million | 0.9 GB | 281-510 ms |

Either is long enough for an election, and promoting later only makes it rarer.

### The concurrent collectors again

Three nodes with six shards on a quiet 32-core machine, and the reduced inlining described below. One run each, of 5-9 s a
step.

| collector | pauses: median, longest | flat out | CPU a payment there | mix at 100,000/s: p50 | at 25,000/s: p99 |
|---|---|---|---|---|---|
| G1 | 16, 43 ms | 517,000/s | 40 µs | 56 ms | 27 ms |
| Generational Shenandoah | under 1, 7 ms | 454,000/s | 50 µs | 298 ms | 18 ms |
| ZGC | not logged | 520,000/s | 41 µs | 81 ms | 47 ms |

With three shards, G1 and Shenandoah gave a p99 of 12.0 and 10.6 ms at 25,000/s, and a p50 of 19 and 236 ms at 100,000/s.
Near a machine's limit, a tenth more CPU costs more latency than the pauses do.

On one core, single nodes ran side by side on a busy machine. Flat out, Parallel took 95,000 payments/s, G1 87,000 and
Shenandoah 66,000. G1 alone fell behind on the mix at 9,000/s, with a tenth of the core refining cards. In another round
Serial took 83,000 against Parallel's 101,000, but its generator's cores were slower by more than that. A full collection of
0.5 GB took Serial 151 ms and Parallel 188.

## Choice

Name no collector (891c50a). The JVM then takes G1, which has no full collections, or Serial on one core, which has no CPU to
spare for G1. **A one-core node therefore still stops for 0.15-0.5 s now and then**, and its shards may elect other leaders.

## Young pauses on one core

Serial's young pauses took 10-40 ms, and 90-210 ms when they touched a page for the first time. A payment passes through several
nodes, and waits for a pause on any of them.

| option | outcome |
|---|---|
| **Remember first answers in arrays, not in a map** (6074308) | The map's objects were most of what a young collection copied, and its linked list could only be followed by one thread |
| **A young generation of 48 MB, and a heap that is touched at the start** (2ec60c5) | Pauses of about 5 ms, and a start that takes 3-10 s longer |
| A lower priority for the compiler's threads | Tried and rejected. Its figures were not kept |

The launcher's two options were measured apart afterwards, at c33a8e6: one node on one core with a 2 GB heap, and the mix at 3,000/s for
45 s, on a busy machine. Cells are ranges over three alternating runs.

| young generation | touched | median pause, ms | longest | all pauses | payments' p99, ms | start, s |
|---|---|---|---|---|---|---|
| 256 MB | no | 16-19 | 42-111 | 405-740 | 11-48 | 2.7-3.5 |
| 256 MB | yes | 6.4-7.1 | 29-47 | 213-278 | 9-29 | 7.3-7.6 |
| 48 MB | no | 2.9-3.8 | 47-75 | 804-1,171 | 13-515 | 2.9-3.1 |
| **48 MB** | **yes** | 2.3-2.6 | 34-41 | 582-671 | 10-16 | 5.3-8.0 |

So touching does most of the good on a single node. The small generation makes the usual pause shorter still, but more than doubles
the time spent in pauses. Heaps over 4 GiB are not touched. The options are in the launcher, since `init` cannot know the cores of a
node's machine, so the nodes that `up` starts do not get them.

### Touching the heap in the background

Once a payment allocated far less, three one-core nodes with 2 GB heaps took batched payments flat out, on a busy machine. One run each.

| heap | the main thread's CPU to start, s | median pause, ms | longest |
|---|---|---|---|
| Touched by `AlwaysPreTouch` | 6.3, and 10.3 in another start | 6.3 | 32 |
| Untouched | 1.5 | 36 | 138 |
| **Touched by a thread of low priority** | 1.6 | 7.4 | 24 |

The old generation grows by about 25 MB a second under that load, so touching still matters. But a node that waits ten seconds for it
cannot vote, and has then been away too long to count for a majority at once. It now asks Linux to fill the heap's pages in, from the low end, with `madvise`.

The same load, with the heap touched in the background. Pauses are summed over the three nodes for the last half minute.

| young generation | collections before promotion | median pause, ms | longest | all pauses | heap in use at the end, MB |
|---|---|---|---|---|---|
| 48 MB | 4 | 7.4 | 24 | 2,680 | 1,172 |
| 48 MB | 1 | 6.4 | 16 | 2,734 | 1,900 |
| 160 MB | 2 | 10.4 | 25 | 1,239 | 1,070 |
| **160 MB** | **4** | 8.7 | 16 | 880 | 1,082 |

What survives is mostly the batches in flight, which a larger generation does not add to. The young generation is now a twelfth of the heap,
from 48 to 160 MB. The rates, 81,000-91,000 a second, were within the machine's noise. The settings for many cores were not measured again.

## Compiling

The optimising compiler needs about 20 core-seconds for a node, and until it is done the node runs profiling code at a
fraction of its speed. Three nodes and their load on nine cores, one run each:

| option | optimising compiler's CPU | otherwise |
|---|---|---|
| Default | 20 s | At 8,000 payments/s from the start, the median was over 100 ms for 7 s |
| An ahead-of-time cache from a training run | 19 s | That lasted 3 s |
| `MaxInlineLevel=8`, `InlineSmallCode=1000` | 14 s | |
| `MaxInlineLevel=7`, `FreqInlineSize=120`, `InlineSmallCode=1000` (one core) | 9 s, against 18 | On 32 cores, 517,000/s flat out against 628,000, and 178 µs a payment of the mix against 171 |
| No speculation on untaken branches | 23 s | Slower throughout |
| The quick compiler alone | none | 1.7 times the user CPU, for ever |

The limit on depth turned out to be the wrong half. It left `String.charAt` as a call in the loop that checks headers, and
the checks of a memory segment in the one that fills filters: each was 3% of a profile. Single nodes with and without it ran side by
side on the same cores, four times, with the pipelined mix at 10,000/s.

| | optimising compiler's CPU | CPU a payment, once warm |
|---|---|---|
| All three limits | 7.4, 7.3, 8.5, 9.8 s | 73, 69, 79, 83 µs |
| **The two on size** (b629e6f) | 7.4, 7.2, 8.1, 9.3 s | 65, 66, 73, 81 µs |
| None (the first run only) | 14.4 s | 65 µs |

Batched payments showed no difference.

Nodes get the limits on size, unless `payledger up` can give each eight cores. The limit on depth was later dropped (b629e6f): it saved no
compiling time, and left calls such as `String.charAt` in the loops that check headers. The cache is not used: it fits one JDK and one
build, so it cannot be shipped, and it would be stale at an upgrade, which is when every node restarts. [Warming up](warming-up.md) has later figures.

## Wrong guesses

- I took the first young pauses, of 30-260 ms, for copying. Three quarters of that was the first touch of memory, which is very
  slow in a virtual machine that returns free pages to its host. `-XX:+AlwaysPreTouch` cures it. It was the default only on one core, since it
  delays each start by seconds there, and exhausts a machine that was given several nodes' default heaps.
- I expected ZGC to win on many cores, twice.
