# The figures of 0.8.0

**The headline rate is 0.7.0's, and the goals for speed are missed.** Recovery at the peak is better, and two things are worse. Slashes separate three runs, in which the releases took turns. Every answer and final balance was right, except where a row says otherwise.

The builds differ in two late changes that the release lacks: the client's [line for a slow shard](recovering-in-order.md#one-slow-shard), which needs a 429 to act, and a [longer wait for a silent leader](false-alarms.md), which needs false alarms.
81e68152 has neither, 043de624 has only the wait, and d0b00fa0 and its near ancestor, called "late" below, have both. The released code, e9190d09, was timed in only one row.

## One machine

It had 32 AMD EPYC cores. "Waited" is how many seconds its cores waited for the host in a run, of the 32 that each second has.

| Load | Build | Measure | 0.7.0 | 0.8.0 | Goal |
|---|---|---|---|---|---|
| `RATE=180000 TRIES=1 performance.sh client-held` | d0b00fa0 | p99, ms | 16,433 / 98 / 61 | 27,427 / 93 / 45 | Twice the rate: missed |
| | | Nodes' CPU, µs | 81 / 73 / 72 | 70 / 76 / 76 | |
| | | Waited | 647 / 54 / 11 | 813 / 64 / 1 | |
| The same for 30 s | e9190d09 | p99, ms | 89 / 51 / 48 | 1,484 / 56 / 57 | |
| | | Nodes' CPU, µs | 84 / 76 / 73 | 81 / 81 / 81 | |
| | | Waited | 20 / 2 / 1 | 22 / 1 / 6 | |
| `HOLD_SECONDS=30 performance.sh flat-held` | d0b00fa0 | Thousands a second | 501 / 520 / 521 | 544 / 562 / 532 | Twice: missed, at 1.02 to 1.09 |
| | | Waited | 8 / 12 / 2 | 8 / 2 / 1 | |
| `bench --client` at 25,000, for 8 s | 81e68152 | p50, ms | 10.1 / 15.0 / 8.5 | 22.8 / 8.5 / 7.3 | 4.5: missed |
| With `--tagged`, for 6 s | | p50, ms | 4.9 / 5.8 / 4.1 | 17.1 / 4.6 / 4.4 | 3: missed |
| Single requests at 60,000, for 8 s | | p99, ms | 104 / 37 / 28 | 848 / 38 / 39 | |
| At 90,000 | | p99, ms | 653 / 87 / 40 | 4,227 / 85 / 74 | 1.5 times the rate: missed |
| `small-nodes.sh 12` at the peak, singly on 1,000 connections | | Thousands a second in the first 20 s | 10 / 12 / 14 | 8 / 13 / 12 | p99 within 50 ms: missed |
| | | In the next 20 s | 17 / 22 / 26 | 17 / 20 / 27 | |
| There, a pool of 256 | | Thousands a second | 5 / 13 / 16 | 6 / 11 / 16 | Twice: missed |
| Those seven rows together | | Waited | 359 / 155 / 3 | 1,157 / 26 / 12 | |

In its first run 0.7.0 gave up on 5,101 requests, and checked no balances. The rows from 81e68152 had 200,000 customers or fewer, but for the twelve nodes' million. Only the batched ranges do not overlap, and that run lasted 30 s and not two minutes.

Build 043de624 also ran alone, with 1,010, 714 and 0 s waited. `bench --client --cards --long-names` with TLS and an archive in SeaweedFS had a p99 of 639, 138 and 15 ms at 25,000 a second. At 75,000 it fell behind,
was cut off by our time limit before it checked the balances, and had a p99 of 54. Its [figures for regions](../docs/operating/performance.md#regions) had 1,096, 378 and 1 s waited.

## Failures at the peak

Four drills of `hardship.sh` ran side by side on the late build, each release with its own client. The host took nothing.

| Drill | Measure | 0.7.0 | 0.8.0 | Goal |
|---|---|---|---|---|
| `partition` | Clear after, s | 30 / 22 / 24 | 18 / 20 / 24 | 10: missed |
| | Resends, thousands | 645 / 424 / 420 | 14 / 14 / 20 | |
| `power-loss` | First answer, s | 9.7 / 9.0 / 7.4 | 6.4 / 7.5 / 7.8 | |
| | Clear after, s | 52 / 42 / 34 | 30 / 32 / 37 | |
| | Longest wait, s | 37 / 31 / 26 | 10 / 12 / 12 | |
| `cold-follower` | First answer, s | 4.0 / 2.6 / 2.8 | 0.4 / 0.3 / 0.3 | 1: met |
| `node-returns` | Worst second's p99 after the return, ms | 133 / 118 / 163 | 766 / 716 / 798 | Twice the usual: missed, and **worse** |

That second is when the returned node takes the lead back. In one more run of each pairing, it had 257 ms with this release, 321 with 0.7.0's client, and 297 with 0.7.0's nodes. So it varies much, and we did not find the cause.

## Separate machines

**Twenty-four machines** of one core ran `machines.sh peak` on the late build, with 60 million accounts and one generator of eight cores. A bare round trip took 1.4 to 5.0 ms, with a median of 2.6, and an fsync 0.4.
The median machine's host took 7 to 8% of it, and the worst 15 to 30%.

| | 0.7.0 | 0.8.0 | Goal |
|---|---|---|---|
| p50, ms | 49 / 44 / 44 | 46 / 51 / 42 | |
| p99, ms | 198 / 111 / 99 | 125 / 153 / 132 | 50, and half of 0.7.0's: missed |
| Opening the accounts, s | 104 / 110 / 92 | 125 / 126 / 125 | **Worse.** Two later runs took 108 |
| Leaders in a run, over all shards | 161 / 144 / 115 | 116 / 109 / 108 | |

So giving the heavy roles to faster machines shows no gain, and [the table of where the time goes](where-the-time-goes.md) still holds.

The same machines then all lost power at 25,000 a second, twice. With the client's lines (d0b00fa0), the first answer came after 16 s, and the backlog had not cleared when the load ended 160 s later.
Without them (043de624), those times were 17 and 78 s, no call was given up, and the longest wait was 44 s. The goals were 5 and 20 s.

**Ninety-six machines** ran `machines.sh top` once on 043de624, with 24 shards, a million accounts and four generators. A round trip took 1.8 ms and an fsync 0.4, and the median host took 6%, the worst 15%.
From outside, the median machine was 70% busy in the second step, and at least five were full. Steps of 100,000, 100,000, 175,000 and 250,000 a second were all served, with a p99 of 337, 180, 265 and 398 ms.
The goal of 250,000 within 100 ms is missed, so no larger cluster was run. Release 0.6.0 had 86 ms at 100,000 in another sitting, with 20 shards. We did not run 0.7.0 there, so a regression is not ruled out.

## Against TigerBeetle

[The method and TigerBeetle's settings](against-tigerbeetle.md) are as before, with two clients on one core and eight on four, but both ledgers now ran for 120 s. TigerBeetle 0.17.10 was built from its source with Zig 0.14.1.
Its 0.18 needs a compiler that we could not get. [The manual](../docs/operating/performance.md#against-tigerbeetle) has the rates.

| Set | Build | Round trip, ms | Host's share, % | payledger's p50; p99, ms | TigerBeetle's |
|---|---|---|---|---|---|
| One core, 48,000 outstanding | Late | 2.6 to 4.6 | 3 to 14 | 358-415; 1,671-1,814 | 151-178; 333-425 |
| One core, 96,000 | 81e68152 | 1.4 to 1.9 | 0 to 7 | 619-789; 2,583-4,194 | 103-110; 272-321 |
| Four cores, 192,000 | 81e68152 | 1.5 to 2.1 | 0 to 2 | 546-609; 1,456-2,126 | 324-328; 826-962 |

An fsync took 0.3 to 1.2 ms. **The goals of over twice in every run, and five times on four cores, are missed.** The ratios are above 0.6.0's mostly because TigerBeetle slows as its store grows: on four cores it took its first
two million payments at 123,000 a second, and its fifth two million at 75,000. Its file then had 22 to 24 GB, which nearly filled the disk. We did not tune it again for the longer run or the longer round trip.

The choice of 96,000 outstanding was a mistake, since it causes [needless elections](false-alarms.md). One short run on those machines with 48,000 took 117,000 a second. One run with tagged keys took 77,000 on one core and 349,000 on four.

## What stands in the way

- On 32 cores, [a flat profile and 25 cache misses a payment](where-a-replica-spends.md#what-stands-in-the-way).
- On small machines, [packets and fsyncs](where-the-time-goes.md), which take 550 µs a payment where the ledger needs 11. A payment's five round trips would have to become fewer.
- After a restart, 8 s of loading accounts and about 20 s of compiling on the one core.
