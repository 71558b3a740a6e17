# A node with many cores

## Problem

The rebuilt node was tuned on one-core machines. On one 32-core machine it was slower than 0.3.0: the mix as single requests peaked
at 74,000 payments a second against 109,000, and cost 355 µs of CPU at 50,000 against 244. Each of its three nodes had eleven
equal loops, three of which also ran a replica.

A profile of warm nodes at 50,000 a second was flat, but grouped by cause it was not:

| | share of the nodes' CPU |
|---|---|
| Writing answers to callers, one system call each | 14% |
| Writing to peers: each loop had its own links, and wrote to both peers in nearly every turn | 10% |
| Sleeping and waking in `epoll` | 13% |
| Applying entries and answering reads | 13% |
| System calls for a payment, where 5.6 are needed | 14.5 |

The tail had another cause. The collector's log showed young pauses of 35 to 207 ms.

## Options

### Loops

A trial build read its settings from a file while it ran, so that one warm cluster could try several. Each row is one cluster on a
machine that ran nothing else, with 100,000 customers and steps of 4 s. The host was not equally quiet for all of them, so the last
column gives the core-seconds for which its cores waited in about two minutes.

| shards | loops for replicas, and for callers | callers' shortest turn | 50,000 a second: p50, p99 in ms; CPU in µs | 90,000 a second | waited |
|---|---|---|---|---|---|
| 3 | 11 shared | none | 50, 215; 276 | took 84,000; 210 | 130 |
| 3 | 11 shared | 1 ms | 17, 31; 229 | took 87,000; 189 | 130 |
| 3 | 6 shared | none | 7.7, 21; 290 | 52, 171; 177 | 32 |
| 3 | 6 shared | 1 ms | 16, 29; 192 | 40, 94; 151 | 32 |
| 6 | 6 shared | none | 6.9, 31; 332 | 21, 127; 192 | 21 |
| 6 | 6 shared | 1 ms | 15, 32; 205 | 28, 99; 174 | 21 |
| 6 | 6 and 5 | 2 ms | 14, 35; 276 | 28, 143; 178 | 29 |
| 3 | 3 and 6 | 1 ms | 8.8, 23; 261 | 27, 151; 170 | 219 |
| 3 | **3 and 4** | **1 ms** | **7.7, 17; 211** | **14, 93; 162** | 6 |

Longer turns save CPU. On a shared loop they also double the median, since a payment passes a replica's loop about a dozen times and
waits at each. Loops of their own keep the replicas' turns short while the callers' are long. So a node with six cores or more divides
its loops in half, and a loop that only serves callers takes longer turns.

On three four-core machines, flat out, four shared loops took 215,000 payments a second and six divided ones 208,000. That is no
difference, so smaller nodes still share.

Once HTTP, the store and the generator had become cheaper, the same machine gave these, one run each with 200,000 customers:

| | 25,000 a second: p50, p99 | 100,000 | 130,000 | batched, flat out |
|---|---|---|---|---|
| 3 shards, callers' turns of 1.2 ms | 7.8, 17 | 15, 42 | 29, 119 | 494,000 |
| **3 shards, every loopback cost a third of that** | **4.8, 12** | **14, 48** | **26, 101** | |
| 6 shards | 8.4, 18 | 23, 165 | took 126,000 | 721,000 |
| 1 shard | 5.6, 56 | took 86,000 | took 62,000 | 361,000 |

The shorter turns were kept. Three shards stay the default of `up`: six would raise the batched rate by half, and cost the mix, which is
the main job. With 200,000 payments in flight and not 48,000, three shards took 708,000, with their loops 80% busy.

### Sending frames through the replica's loop

A gateway could hand each frame to the local loop of its shard, which already writes to that leader, so that callers' loops write to no
peer. With divided loops this lowered the median at 50,000 by 1 to 4 ms in five pairs of five. At 90,000 it raised the median in four
pairs of six, since it loads the loops that are hardest to add to. The rate matters more, so it was left out.

### The collector

| at 70,000 a second, on a busy machine | young pauses | p99 |
|---|---|---|
| G1 with a young generation of 2.7 GB | 35-207 ms | 167 ms |
| ZGC | none that mattered | 46 ms, then 1,490 ms in the next step, for a reason that was not found |
| G1 with 600 MB, and the heap touched beforehand | 5-12 ms | 55, 56 ms |

The young generation is now at most 512 MB. The two changes of the last row were not tried apart. Our reading is that a virtual machine
pays dearly for each page that it first touches, and that a large young generation keeps finding new ones.

With the memtables outside the heap, pauses at the top rate still had a median of 12 ms, of which the work itself was 2 to 6. The rest seems
to be the collector's threads waiting for cores. Three collector threads, a young generation of 2 GB, and generational Shenandoah were each
tried once at 100,000 to 150,000 a second. The host's own noise, from 5 to 142 core-seconds of waiting in a run, was larger than any
difference between them, so nothing more was changed.

On separate four-core machines, the default was a young generation of 1 GB. Its pauses were 50-195 ms, and 9-62 ms once the memtables had
left the heap. With 128 MB most were 5 ms, so the launcher now sizes it for G1 as it did for the serial collector. ZGC with a 1 GB heap
had a p99 of 41-87 ms over four steps there, against G1's 44-286, in one run each. That deserves a proper trial.

### Shards on three machines

`init` gave three machines three shards, so that each led one. On one core that is the wrong way round: every node applies everything anyway,
and with one shard a payment is one command and one fsync, not two.

| one run each, batched | one shard | three shards |
|---|---|---|
| One core, flat out, on three earlier sets of machines | 68,000; 81,000; 101,000 | 59,000; 76,000; 54,000 |
| One core, flat out, on a fourth set where the bare prototype took 118,000 | 92,000 | 68,000 |
| There, at 25,000 a second: p50, p99 | 41, 172 ms | 160, 451 ms |
| Four cores, flat out | 186,000 | 281,000 |

`init` cannot know the machines' cores. Small machines are the ledger's purpose, and shards can be added but not removed, so three nodes
now get one shard, like every other cell.

## What is left

At 120,000 payments a second, 45% of the nodes' CPU is in the calls that read, write and poll sockets, and the generator pays about as much
again for the same packets. A write over loopback costs 10-14 µs on this machine, and the mix needs 2.8 of them in each direction. So nodes
and generator together could not reach 300,000 even if their own code were free. Applying entries and answering reads is 18%.

## Wrong guesses

- I expected the fixed cost of a frame (futures, timers, codecs) to be the regression. It was about 6% of the profile.
- Three entries in flight, not one, again gave nothing.
- I tried to measure beside other work by raising the nodes' priority. The figures were useless: one setting ranged from 12 to 846 ms.
- On three one-core machines at 25,000 batched payments a second, I blamed the tail on turns that were too short. Seven settings of the
  budget, switched every 8 s in one run, gave medians of 57 to 98 ms, and the default was the best. Java used 35-40% of each core.

## The figures that these replaced

Before the accounts left the heap, three sets of three one-core machines with 200,000 customers gave TigerBeetle 62,900, 51,600 and 66,600
payments a second, against the rates in the table of shards above. Our p99 at 25,000 a second was 182, 489 and 427 ms with three shards.
Four-core machines gave 250,500 against 70,600, and the bare prototype 364,000. Full answers cost 12-18% of the rate on one core.

With the later code and a million customers, one shard on four cores took 230,000 and three took 243,000, and one shard had under half the
latency at 25,000 a second. So the cost of the new default on larger machines was smaller than we had feared.

| the mix on one-core machines, then | load | p50, ms | p99, ms |
|---|---|---|---|
| 12, with 60 million accounts | 10,000 through the Java client | 170 | 442 |
| | 25,000 and a flash sale, through the client | 2,568 | 7,025 |
| 24 | 25,000 through the client | 89-108 | 161-214 |
| 96 | 25,000 as single requests | 215-243 | 496-847 |
| | the same on 0.3.0 | 223-270 | 768-984 |
| 249 | 25,000 through the client | 79 | 253 |
| | 25,000 as single requests | 172 | 644 |
| | the same and a flash sale | 220 | 770 |

## The last comparison with 0.3.0, before these changes

This is what the manual said of f28d32b.

On one 32-core machine that also runs the load, three nodes take about 430,000 batched payments a second, and about 74,000
of the [standard mix](../docs/operating/performance.md#running-the-benchmark) as single requests. **On such a machine this release is slower than 0.3.0.**
A batched payment costs a fifth less CPU, but a payment of the mix as single requests costs nearly half as much again.

Each figure is the median of three runs, with their range. Rates are payments a second, latencies are those of payments,
and CPU is that of all three nodes for one payment.

| load | | this release | 0.3.0 |
|---|---|---|---|
| Mix, 50,000 | p50, ms | 18 (15-25) | 8.0 (7.8-11) |
| | p99, ms | 87 (49-98) | 16 (15-23) |
| | CPU, µs | 355 (335-360) | 244 (242-255) |
| Mix, 70,000 | p50, ms | 37 (29-282) | 12 (11-15) |
| | p99, ms | 95 (88-667) | 24 (23-31) |
| | CPU, µs | 268 (261-271) | 185 (181-191) |
| Mix, 100,000 | rate taken | 74,000 (72,000-76,000) | all |
| | p50, ms | 1,070 (991-1,316) | 22 (20-35) |
| | p99, ms | 3,762 (3,465-3,856) | 90 (81-181) |
| | CPU, µs | 244 (243-245) | 154 (149-159) |
| Mix, 150,000 | rate taken | 68,000 (67,000-68,000) | 109,000 (102,000-115,000) |
| Mix, 25,000, and a sudden 6,000 to one merchant | p50, ms | 6.3 (5.9-6.3) | 5.7 (5.6-5.8) |
| | p99, ms | 36 (21-43) | 11 (11-12) |
| | that merchant's p99, ms | 97 (22-109) | 11 (11-12) |
| Payments alone, batched, flat out | rate | 429,000 (428,000-447,000) | 526,000 (523,000-534,000) |
| | CPU, µs | 26 (26-28) | 33 (33-35) |
| Mix through the Java client, 100,000 | p50, ms | 32 (13-37) | |
| | p99, ms | 203 (90-210) | |
| | CPU, µs | 106 (93-112) | |
| The same, 200,000 | rate taken | 136,000 (124,000-136,000) | |
| A node is killed under the mix at 25,000 | longest wait, ms | not measured | 291 (246-312) |

In another sitting, PostgreSQL 15 with two standbys took 23,600-24,200 payments a second on such a machine, without HTTP,
notifications or reads. [The journal](figures-of-0.3.0.md) has that run, TigerBeetle's, and the times of 0.3.0's other calls.

### Against the goals

These runs were not profiled, so the last column gives what their CPU times show.

| goal | result | bottleneck |
|---|---|---|
| 150,000 of the mix as single requests, with p99 within 50 ms | **Missed.** Even 50,000 held in only one run of three | CPU for each request: at 74,000 the nodes use 18 cores and the generator 8 |
| 400,000 through the client, likewise | **Missed.** 100,000 did not hold | Probably the generator and its client, which use 11 cores at 136,000, as the nodes do |
| 1,500,000 payments alone | **Missed:** 429,000 | Probably the three shards, each on one event loop: the nodes use only 11 cores |
| 12 µs of CPU for a batched payment | **Missed:** 26 µs | Not found |
| The flash sale with p50 2 ms and p99 5 ms | **Missed:** 6.3 and 36 ms | Not found; the machine is not full |
| TLS costs at most 5% | Not measured | |

### Method

```sh
tools/drills/performance.sh                     # in this checkout, or by its path from a checkout of 0.3.0
```

This release and 0.3.0 took turns on a virtual machine with 32 AMD EPYC cores, one disk and JDK 25, in January 2027.
It ran nothing else, and 64 GiB of its memory was touched beforehand. Its cores waited 2-50 core-seconds for their host in a run.
Each run has a new cluster with the defaults of `payledger up`: three nodes, three shards, fsync and audit on. Keys are random
and untagged. This release's batches ask for minimal answers, which 0.3.0 does not have.

- Steps are short: 10 s flat out, 8 s for the mix and 4 s for the client, each after 2-8 s that are not measured. They follow
  each other on one cluster, so the flash sale comes right after an overload. They do not show a large ledger's merges: for those, see
  [a month of payments](storage-engine.md#a-month-of-payments).
- Every answer was checked, except that both generators were changed to accept a first answer marked as a replay, which
  [the promises](../docs/using/promises.md) allow. The final balances matched after the batches and the mix.
- Each run was stopped after 155 s. That ended this release's runs before the client's last step, the check of its
  balances, and the kill.
