# Figures of 0.3.0

These were measured for 0.3.0, against its goals, with the `tools/drills/performance.sh` of that release.
[Performance](../docs/operating/performance.md) has the current figures.

On one 32-core machine that also runs the load, three nodes acknowledge **70,000 payments/s of the standard mix with p99
within 50 ms**, and 250,000/s in batches. Flat out they take about 500,000 batched payments/s.

![p99 latency against payments a second](figures-of-0.3.0.svg)

## Against the goals

Ranges are over three runs, the worst included, and ratios are of medians. Rates are payments a second.

| | goal | payledger | [`baseline`](baseline.md) | PostgreSQL |
|---|---|---|---|---|
| Standard mix, single requests, p99 within 50 ms | 100,000 | **Missed:** 70,000; 2.9x PostgreSQL. 80,000 held in two runs of three | 10,000 in two runs; 20,000 and 30,000 in one each | 23,600-24,200, payments alone (p99 17-18 ms) |
| Payments alone, batched, p99 within 50 ms | 250,000 | Met | | |
| Payments alone, batched, flat out | 500,000 | **Missed in two runs:** 463,000-517,000; 4.9x baseline | 98,900-103,600 | |
| Server CPU a payment, flat out, all replicas | 30 µs | **Missed:** 33-36 µs | 195-210 µs | 605-626 µs |
| Mix at 25,000, and a sudden 6,000 to one merchant | p99 10 ms, p99.9 50 ms | **p99 missed:** that merchant 11-13 and 16-18 ms; the rest 11-29 and 16-41 ms | | |
| 60 million accounts, nodes of one core and 4 GiB | 25,000 on 12 nodes | **Missed** for single requests and for the flash sale's merchant: see [Large clusters](large-clusters-of-0.3.0.md) | | |
| All to one merchant, flat out | within 10% of uniform | Met: 513,000-577,000, against 435,000-471,000 | | |
| Tagged keys, flat out | | 431,000-483,000, at 37-38 µs | | |
| Longest wait when a node is killed, mix at 25,000 | 0.6 s | Met: 0.26-0.37 s | | |
| Three times the peak is offered | 80% of the peak | **Missed** | | |
| Disk and memory a payment | 160 B, 5 B | Met | | |

| offered | p50 ms | p99 ms in each run | server CPU a payment |
|---|---|---|---|
| Mix, 50,000, in the nodes' first half minute | 12-16 | 1,356, 775, 1,103 | 313-337 µs |
| Mix, 70,000 | 13 | 28, 26, 44 | 185-187 µs |
| Mix, 80,000 | 16-18 | 34, 47, 159 | 173-176 µs |
| Mix, 90,000 | 18-19 | 57, 54, 144 | 155-165 µs |
| Mix, 100,000 | 22-2,816 | 1,396, 5,550, 80 | 152-207 µs |
| Mix, 100,000, up to 16 requests pipelined on a connection | 17-19 | 63, 49, 54 | 152-160 µs |
| Mix, 120,000, likewise | 26-36 | 209, 103, 287 | 136-138 µs |
| Batched, 150,000 | 10-12 | 24, 21, 32 | 63-69 µs |
| Batched, 250,000 | 13-16 | 35, 29, 36 | 49-53 µs |

A new node is slow for about 20 s under load, while it compiles its code. At 100,000/s of the mix, the nodes and the generator
keep three quarters of the machine busy, and **two runs fell behind**: they took 96,000 and 76,000/s. A machine with time to spare
[gathers smaller batches](batching.md#choice), so a payment costs more at low rates. Flat out, the three shards' threads
are the limit, and `--shards 6` is [about a fifth faster](batching.md#the-interval-again).

## Against TigerBeetle

Batched payments alone, in three alternating runs on another, faster 32-core machine that was otherwise idle. payledger ran
`bench --payments-alone --batch 1000 --flat-out --warm-up 10 --seconds 10` at 64967df, on new nodes with `-XX:+AlwaysPreTouch`.

| | flat out | payledger's lead | server CPU a payment | p99 at 10,000/s |
|---|---|---|---|---|
| payledger | 593,000-630,000 | | 32 µs | |
| TigerBeetle, time-ordered ids | 96,200-104,500 | 5.9x | 25-26 µs | 85-92 ms |
| TigerBeetle, random ids | 42,900-46,800 | 14x | 59-65 µs | 80-116 ms |

The random ids came second, on a cluster that held 1.5 million payments. On new clusters, in an earlier sitting, TigerBeetle took
53,900-65,900 with them, and 90,700-119,700 with time-ordered ids at 20-22 µs.

**TigerBeetle uses one core for each replica**; payledger uses 10 to 20 cores in all. Neither peer's figures include HTTP,
notifications or reads.

## Method

`tools/drills/performance.sh` at 64967df, alternately with `baseline` and PostgreSQL on the same machine, in January 2027. It
was a virtual one with 32 AMD EPYC cores and one disk, and JDK 25. Its memory was touched once beforehand, since
[the first touch is slow](collector.md#wrong-guesses) there. It ran nothing else, but its host was busy:
its cores waited 139, 190 and 112 core-seconds for the host in payledger's runs, and 113-416 in the rounds between. The cluster has the
defaults of `payledger up`: three nodes, three shards, fsync and audit on. Every answer and final balance matched.

Steps last 20 s for the mix and flat out, 18 s for batches, and 8-10 s for the rest. They follow each other on one cluster, which
takes about 45 million payments in six minutes, so they include flushes and merges but not a large ledger's. For that, see
[a month of payments](storage-engine.md#a-month-of-payments).

- **`baseline`:** today's generator, in steps of 10 s on a new cluster, after one step to compile its code. Its p99 was 17-54 ms at
  10,000/s, 35-131 at 20,000 and 40-210 at 30,000. An earlier sitting [held 30,000/s](baseline.md#figures).
- **PostgreSQL 15.18:** one stored function a payment, hot accounts split in 256 rows, two standbys with quorum commit,
  128 connections in a closed loop for 10 s. Earlier trials with 64 and 256 gave 23,400-26,200/s.
- **TigerBeetle 0.17.8:** built from source, three replicas with a 4 GiB cache each. A payment is two linked transfers. One cluster takes
  time-ordered ids and then random ones: 7 s at 10,000/s, then 1.5 and 0.8 million payments in full batches from four clients. So short a
  run favours it: with 3 million random ids it took 41,000/s. Its replicas share a disk, as payledger's do, which hurts its tail.
  An earlier sitting held 10,000/s within 50 ms.

## Other calls

`payledger bench --payments-alone --batch 1000 --other-calls`, at d6a0fd7: the median of 100 calls, one at a time, in ms. The
merchant is the busiest. Each column is one run on nine cores of a busy machine, which was busier for the first.

| call | 1 million customers and payments | 10 million of each |
|---|---|---|
| Open an account | 1.7 | 1.4 |
| Top-up | 2.8 | 2.4 |
| Hold; capture | 2.8; 2.8 | 2.3; 2.3 |
| Refund | 5.1 | 4.8 |
| Payout of the whole balance | 5.6 | 4.6 |
| Payment by id; by key; its timeline | 1.1; 1.6; 1.3 | 1.0; 1.3; 1.1 |
| Balance: a customer's; the merchant's; its past one | 1.0; 1.9; 2.3 | 0.9; 1.6; 2.1 |
| A customer's statement | 3.9 | 3.8 |
| 1,000 rows of the merchant's statement; of its payments | 11; 15 | 10; 14 |
| 1,000 balances; 1,000 rows of the feed | 4.0; 3.9 | 3.8; 3.5 |
| Snapshot | 3.4 | 3.0 |

The ten million accounts opened in batches at 329,000/s, on new nodes.

## Under faults

Each is a single run, on the runtime that 0.4.0 replaced.

| Goal | Measured | Commit and command |
|---|---|---|
| A retry storm ends within 30 s of the heal | 4.9 s for 453,206 unknown payments, with 15,000 new ones a second | 8681f1a, `chaos --faults retry-storm --rate 15000 --customers 1000000 --shards 6 --default-settings --seconds 0`, on 14 of the cores, with 1.5 GB of heap a node |
| Nothing acknowledged is lost on separate machines | Every promise held for 376,647 payments, through a power loss on one node and on all, full and one-way partitions, a pause, and a machine destroyed and replaced. The longest wait was 62 s, after all lost power | 4ccfff7, `chaos --against cluster.json --seconds 330`, on three one-core machines with TLS and a fourth for the clients |
| Nor in a cluster with relays and sweeps | Every promise held for 330,386 payments, while zones were paused, cut off and lost power, shards were added, and all machines lost power. The longest wait was 34 s | 8681f1a, `chaos --against cluster.json --seconds 300 --races 100`, on 48 one-core machines in three zones, with 25 shards |
