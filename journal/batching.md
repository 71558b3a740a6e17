# Batching, and the number of shards

## Problem

Once the store was cheap, the standard mix still took 15 cores at 25,000 payments/s: 590 µs a payment, against 230 µs
when saturated. The difference was the price of doing little at a time. Each message woke a thread, which is dear in a
virtual machine, and each log entry cost about 0.9 ms over its three replicas whatever it held. Batches grew only once
the machine was already too busy to keep its latency.

## Options

Three nodes on a 32-core machine, the standard mix as single requests. Each cell is **one run of 4-5 s** on a host with
other tenants, so only large differences count. Cells give p99 in ms, then server CPU in µs a payment.

| option | 25,000/s | 70,000/s |
|---|---|---|
| No waiting | 25, 591 | 1,113, 340 |
| A gateway with six frames in flight waits 1 ms before its next | 39, 579 | 728, 306 |
| That, and 2 ms between a busy log's entries | 62, 540 | 1,155, 360 |

Those were trials outside the main branch, with G1. They barely helped, since every thread was still woken for every
message. The next ones, with the parallel collector, made busy event loops poll at intervals, and busy reads wait for
the next entry:

| client loops, log | peer loops | shards | 25,000/s | 80,000/s | 100,000/s |
|---|---|---|---|---|---|
| off | off | 6 | 24, 526 | 271, 207 | fell behind |
| 2 ms | off | 6 | 33, 502 | 308, 205 | fell behind |
| 4 ms | 1.5 ms | 6 | 24, 370 | 57, 171 | 191, 164 |
| 3 ms | 0.7 ms | 3 | 16, 344 | 47, 162 | 77, 155 |

The host took more time from the first two runs than from the last two, which overstates the gain in latency.

Batched payments flat out gave 382,000/s on 6 shards and 436,000/s on 9 (with twice as many in flight), one run each.
Three shards were not run flat out.

So 0.1.0 gathered for 3 ms, and `up` made six shards on 32 cores.

### Where a payment waits

Timers at each stage of one node, in the mix at 28,000/s with three shards and 1 ms of gathering. A payment takes two steps.

| stage | p50 ms | p99 ms |
|---|---|---|
| A step: from the gateway to the shard's reply | 2.4 | 4.5 |
| of which, waiting for the next entry | 0.6 | 1.9 |
| of which, committing it (one fsync: 0.4 and 1.4) | 1.2 | 2.3 |
| of which, applying it | 0.3 | 0.8 |
| The reply waits for its loop | 0.1 | 0.8 |
| The request, in the node | 4.7 | 8.1 |
| The request, from its due time in the generator | 5.3 | 9.9 |

At 100,000/s a step's median is 4.4 ms, and the tail is mostly outside these timers: in sockets that a busy loop has yet to
read, and in the generator. A merchant's first payment on a shard takes four steps. With 40,000 merchants those are over 1% of
a run's first few million payments, so they set the p99 of a short one.

### The interval again

With G1 and three shards. Each cell is the p99 in ms of **one step of 9 s**, and each row changed more than the interval.

| interval | also | 80,000/s | 90,000/s | 100,000/s | 25,000/s and a flash sale | CPU at 100,000/s |
|---|---|---|---|---|---|---|
| 0.5 ms | 4 loops | 163 | 190 | 391 | 10.0 | 169 µs |
| 0.5 ms | 5 loops, early promotion, 5,000 connections | 163 | 204 | 188 | 10.4 | 169 µs |
| 1 ms | 5 loops, a busy host | 85 | 86 | 253 | 10.8 | 167 µs |
| 1 ms | 6 loops, 14 generator threads | 54 | 61 | 72 | 9.9 | 166 µs |
| 2 ms | 5 loops, early promotion | 40 | 44 | 78 | 12.1 | 153 µs |

Six shards against three, at 1 ms: p99 at 25,000/s was 16-27 ms against 12. Flat out, six took 609,000-645,000 batched
payments/s and three 504,000-527,000, where the shards' threads are the limit and a third of the machine is idle.

So 0.2.0 gathered for 2 ms, and 3 ms on one core, where that halved the median of 6 ms.

### An interval that follows the load

At e09a8f1, the mix at 100,000/s, with **one run of 20 s** for each change:

| change | p50 ms | p99 ms | server CPU a payment |
|---|---|---|---|
| None, on a busy host | 22 | 92 | 159 µs |
| Netty's pooled allocator | 19 | 82 | 161 µs |
| 4 client loops a node, in place of 6 | 19 | 71 | 155 µs |
| 9 client loops | 22 | 159 | 172 µs |
| Gathering for 4 ms | 23 | 53 | 145 µs |
| Files in memory, to see the disk's share | 14 | 49 | 154 µs |

Runs differ by as much as most of these rows. So a trial build switched settings every 5 s under one load. Cells are the median of
the single seconds' p99, in ms: 9 seconds each at 31,000/s and 15 at 90,000/s.

| client loops | peer loops | the log's rest, from small to large entries | 31,000/s | 90,000/s |
|---|---|---|---|---|
| 2 ms | 0.5 ms | 1-4 ms | 13.1 | 60 |
| 4 ms | 1 ms | 2-8 ms | 22.0 | 53 |
| 2 ms | 0.5 ms | 0.6-8 ms | 13.1 | 81 |
| 4 ms, rising with the square of the events | 0.5 ms | 0.6-8 ms | 12.5 | 61 |
| The same | 0.5 ms | 1-4 ms | 12.0 | 59 |
| 3 ms, likewise | 0.25 ms | 0.4-5 ms | 10.8 | 86 |

Once in that run the cluster was 1.3-2.2 s behind for half a minute, through five of the settings. Its cores waited 261 core-seconds for
the host during the run, but the cause was not established.

No row wins at both rates, and a peer loop's own events do not show which rate it is at. The machine's CPU use does: 44% and 72%.
b70ad95 follows that. Four runs alternated with its parent, in steps of 12 s. Cells give each run's p99 in ms.

| | 25,000/s and a flash sale | 80,000/s | 90,000/s | 100,000/s | CPU at 90,000/s |
|---|---|---|---|---|---|
| 2 ms | 29, 12.5, 12.1, 12.8 | 200, 57, 51, 39 | 1,528, 53, 79, 57 | 1,878, 114, 79, 64 | 166-173 µs |
| **1-3 ms** | 12.1, 11.6, 10.9, 9.9 | 53, 36, 35, 36 | 93, 60, 44, 48 | 203, 81, 74, 130 | 159-168 µs |

The host took 310, 48, 33 and 2 core-seconds from the first row and 73, 15, 2 and 4 from the second, which overstates the gain.
There is none at 100,000/s. The medians were about 1 ms lower at 25,000/s, and 1-6 ms higher from 80,000/s in the quiet runs.

## Choice

Gather for 1 ms while the machine is at most half busy, rising to 3 ms at 70%, and a quarter of that between peers. One core always
gathers for 3 ms. An idle node never waits, and `gather_micros: 0` gives the first design. `up` makes three shards on 32 cores, since the
mix is the main job.

## Wrong guesses

- I expected thin frames and entries to be the cost, and left the peer loops alone to spare consensus the delay. CPU at
  25,000/s fell by more than a few percent only once they gathered too.
- I expected a shorter wait to shorten the tail at every rate. Near the machine's limit it lengthens it fourfold.
- I expected one hot spot in the ledger's code. After the store, none of our methods is above 6% of CPU or allocation.
- I blamed the collector for the tail at 100,000/s. A node paused for 5-24 ms every 2.5 s, but every second had waits of 70 ms or more.
- The work for large clusters between ac51bdf and e09a8f1 might have helped three nodes too. In three alternating runs it did not:
  155-160 µs against 158-162 for the mix at 100,000/s, and 31-35 against 32-33 flat out.

## Where the time is now

At 100,000 payments/s of the mix, the client loops take 9-10 of the server's 15-16 cores, half of it in the kernel's loopback
TCP, and the generator takes 8.5 more. See [the HTTP layer](http.md#transports).
