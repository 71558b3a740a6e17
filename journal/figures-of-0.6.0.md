# The figures of 0.6.0

These are all the runs behind the one-machine figures in [Performance](../docs/operating/performance.md).

## Method

Each sitting had a new virtual machine with 32 AMD EPYC cores, 128 GiB, one disk and JDK 25, in January 2027. It ran nothing else, but its host had other tenants. **Waits** are the core-seconds for which
its cores waited for the host's during a whole run. 0.5.0 (799eb6ad) and 0.6.0 took turns, 0.5.0 first, and each run had a new cluster. Slashes separate a version's three runs, in order. Only figures from
one sitting can be compared. The sittings took place while the release's last fixes were made, so each names its commit.

Unless a section says otherwise, the cluster is three nodes from `payledger up` with the defaults: three shards, fsync, the audit, and in 0.6.0 an archive on the same disk. Each version's own generator ran
on the same machine, with the standard mix of 1,000,000 customers, 40,000 merchants and untagged random keys. CPU is that of all three nodes, for one payment and all that comes with it.

## The mix through the Java client

This sitting was at 098b3765, after [the work on the tail](tail-of-the-mix.md). **All later sections are from before that work.** Each run had a new cluster and one rate. The next run's was 20,000 higher if that had its p99 within 50 ms,
and otherwise 20,000 lower. Both versions' generators had the JVM options in `performance.sh`. Every answer and final balance was right, and both versions took all that was offered.

```sh
payledger bench --dir D --pids P --client --rate R --warm-up 36 --seconds 120
```

| Version | Run | Waits | Offered | p50, ms | p99, ms | Longest, ms | Seconds with p99 over 50 ms | CPU, µs | Generator's CPU, µs |
|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 1 | 48 | 120,000 | 15.8 | 59.6 | 165 | 64 | 88 | 40 |
| | 2 | 2 | **100,000** | 9.2 | 22.3 | 97 | 1 | 97 | 44 |
| | 3 | 4 | 120,000 | 11.8 | 51.4 | 231 | 17 | 80 | 37 |
| 0.6.0 | 1 | 6 | 220,000 | 18.5 | 69.2 | 344 | 62 | 73 | 21 |
| | 2 | 2 | **200,000** | 12.7 | 37.8 | 148 | 8 | 71 | 21 |
| | 3 | 2 | **220,000** | 15.0 | 38.0 | 189 | 4 | 69 | 21 |

**0.6.0 held 200,000 in its one try, and 220,000 in one of two. 0.5.0's limit is just under 120,000. That is 1.7 to 1.8 times, and the goal was twice.** 240,000 was not tried for two minutes.
Each version's first run was its worst. The machine's memory was then unused, which [had slowed other first runs](tail-of-the-mix.md#causes), but we did not trace these.

These ran once, for 30 s each, with every answer and final balance right. Single requests followed the third runs, and show no gain. TLS had a new cluster and 36 s of warm-up.

| Load | Version | p50, ms | p99, ms | CPU, µs | Generator's CPU, µs |
|---|---|---|---|---|---|
| 90,000 as single requests | 0.5.0 | 18.6 | 47.4 | 189 | 74 |
| | 0.6.0 | 14.5 | 59.5 | 182 | 67 |
| 180,000 through the client, with TLS and `--long-names` | 0.6.0 | 15.1 | 42.0 | 87 | 26 |

## The same, before the work on the tail

`tools/drills/performance.sh client-warm client-held` ran with the product at 29a3ff7e. After 50 s of short steps, it held two rates for 120 s each, each with new accounts and 12 s that were not measured. The second
was 20,000 higher if the first had its p99 within 50 ms, and otherwise 20,000 lower. Every answer and final balance was right, and both versions took all that was offered.

| Version | Run | Waits | Offered | p50, ms | p99, ms | Longest, ms | Seconds with p99 over 50 ms | CPU, µs | Generator's CPU, µs |
|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 1 | 87 | 140,000 | 18.3 | 86.8 | 419 | 71 | 79 | 43 |
| | | | 120,000 | 13.5 | 53.3 | 153 | 43 | 87 | 44 |
| | 2 | 27 | 100,000 | 10.5 | 39.4 | 530 | 11 | 93 | 51 |
| | | | **120,000** | 13.8 | 44.1 | 616 | 14 | 81 | 45 |
| | 3 | 6 | **120,000** | 13.0 | 50.0 | 311 | 10 | 77 | 44 |
| | | | 140,000 | 18.1 | 64.1 | 247 | 28 | 70 | 41 |
| 0.6.0 | 1 | 96 | **180,000** | 14.6 | 50.0 | 239 | 15 | 74 | 26 |
| | | | 200,000 | 25.9 | 108.8 | 447 | 90 | 73 | 27 |
| | 2 | 5 | **180,000** | 13.5 | 42.1 | 197 | 13 | 74 | 26 |
| | | | 200,000 | 19.2 | 68.8 | 331 | 39 | 70 | 25 |
| | 3 | 4 | 180,000 | 13.6 | 53.2 | 352 | 13 | 75 | 26 |
| | | | **160,000** | 11.7 | 35.2 | 240 | 8 | 77 | 24 |

**That code reached 50 ms at 180,000 a second, and 0.5.0 at 120,000. That is 1.5 times, and the goal was twice.** Both rates are on the edge: each held once, missed once, and once had a p99 that rounds to 50.0. The estimated
roofline is 480,000. [Steps of 7 s](few-logs.md#three-shards-again) with a fifth of the customers had held 200,000, which two minutes do not.

These were the short steps, of 9 s each. The first met nodes that had only opened the accounts.

| Offered | Version | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|
| 50,000 | 0.5.0 | 49.9 / 21.6 / 18.6 | 283 / 110 / 86 | 359 / 356 / 369 |
| | 0.6.0 | 16.9 / 13.3 / 12.6 | 175 / 97 / 85 | 400 / 377 / 382 |
| 100,000, the first of three | 0.5.0 | 24.7 / 16.0 / 11.9 | 89 / 234 / 28 | 110 / 100 / 101 |
| | 0.6.0 | 10.3 / 9.7 / 9.0 | 26 / 24 / 22 | 112 / 107 / 107 |
| 100,000, the last | 0.5.0 | 13.7 / 14.0 / 10.8 | 52 / 31 / 24 | 98 / 95 / 94 |
| | 0.6.0 | 9.3 / 8.6 / 8.4 | 23 / 21 / 21 | 105 / 105 / 101 |
| 25,000 | 0.5.0 | 6.9 / 6.6 / 6.0 | 20 / 13 / 13 | 262 / 257 / 259 |
| | 0.6.0 | 6.4 / 5.7 / 5.5 | 15 / 14 / 13 | 277 / 258 / 252 |

**The median at 25,000 misses its goal of half.** It is lower in each pair, but the ranges overlap, so no gain is shown. A cold start is not worse than 0.5.0's, as [an earlier sitting](cost-of-0.6.0.md#after-the-speed-work) had suggested.
The nodes spend about 8% more CPU than 0.5.0's at 100,000, and the generator with the client 38% less, so some of the gain on a shared machine is the client's.

## Single requests, cards and batches

`TRIES=1 tools/drills/performance.sh single-warm single-held cards stripe flat-held` ran with the product at 56910003. Waits were 605 / 4 / 24 with 0.5.0, and 166 / 7 / 587 with 0.6.0, so each had one badly disturbed run.
Every answer and final balance was right.

Each run held one rate of single requests for 120 s. The next run's was 10,000 higher if that had its p99 within 50 ms, and otherwise 10,000 lower.

| Version | Offered | p50, ms | p99, ms | Longest, ms | CPU, µs |
|---|---|---|---|---|---|
| 0.5.0 | 70,000 / 60,000 / 70,000 | 21.3 / 8.5 / 11.0 | 115 / 21 / 27 | 518 / 55 / 75 | 210 / 259 / 228 |
| 0.6.0 | 80,000 / 90,000 / 100,000 | 15.5 / 12.1 / 21.8 | 47 / 30 / 143 | 149 / 88 / 402 | 186 / 173 / 151 |
| 0.5.0 | 25,000 for 9 s, cold | 23.7 / 12.1 / 17.6 | 95 / 61 / 62 | 187 / 119 / 114 | 822 / 837 / 851 |
| 0.6.0 | The same | 22.7 / 16.5 / 17.1 | 131 / 167 / 158 | 257 / 356 / 285 | 828 / 841 / 830 |
| 0.5.0 | 50,000 for 9 s, the last of three | 53.6 / 7.7 / 8.5 | 178 / 18 / 20 | 543 / 33 / 40 | 231 / 308 / 306 |
| 0.6.0 | The same | 7.8 / 7.7 / 138 | 20 / 21 / 394 | 40 / 56 / 609 | 292 / 295 / 216 |
| 0.5.0 | 25,000 for 9 s, warm | 12.0 / 4.9 / 5.4 | 131 / 11 / 12 | 252 / 22 / 26 | 445 / 479 / 502 |
| 0.6.0 | The same | 5.5 / 5.2 / 9.1 | 14 / 12 / 65 | 30 / 24 / 143 | 490 / 478 / 467 |

**That search was a mistake.** The disturbed first run sent 0.5.0 down, and it never came back to its limit, so these rows give no ratio. In its own disturbed run, 0.6.0 fell behind at 50,000 for 20 s, with a p99 of 1.7 s.
Its first seconds of single requests have a worse p99 than 0.5.0's in every run. We have not found why.

Payments alone then ran flat out for 120 s, in batches of 1,000 with minimal answers. 0.6.0's ledger was the larger by then, since only it had run the cards.

| Version | Thousands a second | In the first 20 s | In the last 20 s | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|---|---|
| 0.5.0 | 307 / 366 / 359 | 306 / 438 / 436 | 316 / 302 / 268 | 147 / 124 / 123 | 335 / 245 / 312 | 28.9 / 23.1 / 24.0 |
| 0.6.0 | 442 / 453 / 445 | 484 / 521 / 507 | 410 / 414 / 436 | 99 / 98 / 97 | 233 / 228 / 256 | 26.3 / 25.0 / 24.6 |

**That is 1.24 times, and the goal was 2.5.** The nodes use only 11 of the 32 cores, since [three shards have three loops](few-logs.md). Six shards took 511,000 to 615,000 for 80 s in [an earlier sitting](busy-store.md#result).

| 0.6.0, the mix through the client | Payments a second | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|
| `--cards --flat-out`, 15 s | 127,000 / 131,000 / 131,000 | 82 / 82 / 83 | 280 / 240 / 281 | 97 / 94 / 92 |
| `--cards --stripe`, the first step of 12 s, which warms the webhook | 10,000 | 8.0 / 7.4 / 7.2 | 105 / 123 / 116 | 1,975 / 1,981 / 1,885 |
| The second | 25,000 | 15.7 / 13.0 / 16.8 | 42 / 33 / 44 | 799 / 801 / 774 |
| The third | 25,000 | 14.5 / 13.4 / 15.0 | 36 / 32 / 38 | 799 / 802 / 775 |
| Stripe's events in that step, about 51,000 a second | | 75 / 69 / 78 | 126 / 110 / 138 | |

## Failures at the peak

`tools/drills/hardship.sh` ran at 80a84682, whose generator and client made the load for both versions. Each drill had three one-core nodes and at least five cores for its load. **Up to five drills ran side by side,** with
their nodes on separate cores but one disk. The floods' generators borrowed the load's cores of drills that were still idle. Except in `start`, the drill turns the nodes' warm-up off. `AFTER` was 15 for `second-paused`,
45 for `partition` and 40 for `start`. Waits were 2 / 1 / 68 with 0.5.0, and 1 / 1 / 94 with 0.6.0.

No check found a mismatch. The floods, `start` and the runs with no answer report no check of final balances. A backlog is clear after the last second with a p99 over 500 ms.
A star marks a time that came after the load had ended, which makes it too favourable.

| Hardship | Measure | 0.5.0 | 0.6.0 | Goal |
|---|---|---|---|---|
| `second-paused` | First answer, s | None in 30, three times | 0.2 / 0.2 / 0.1 | 2: met |
| | Clear, s | | 7 / 5 / 11 | |
| `second-rebooted` | First answer, s from the process's start | None in 30, three times | 7.7 / 6.3 / 7.7 | 2: missed |
| | Clear, s | | 37\* / 31\* / 44\* | |
| `second-killed` | First answer, s | 14.1 / 13.3 / 12.1 | 8.7 / 6.0 / 8.2 | 4: missed |
| | Clear, s | 43\* / 41\* / 43\* | 40\* / 24 / 43\* | |
| `slow-leader` | Worst second's p99, ms | 9,961 / 4,620 / 1,589 | 3,457 / 1,036 / 1,417 | 500: missed at first |
| | Last second over 500 ms | 12 / 6 / 18 | 5 / 3 / 3 | |
| | Worst p99 after that, ms | 411 / 372 / 497 | 93 / 51 / 172 | |
| | Named by `status` | Never | Always | Met |
| `partition` | First answer, s | 0.3 / 0.3 / 0.4 | 0.4 / 0.3 / 0.5 | |
| | Clear, s | 43 / 27 / 50\* | 26 / 17 / 38 | 15: missed |
| `all-killed` | First answer, s | 12.8 / 9.1 / 10.3 | 6.7 / 6.0 / 10.0 | 5: missed |
| | Clear, s | 52\* / 34 / 52\* | 36 / 29 / 55\* | 20: missed |
| `client-flood` | Capacity, thousands a second | 139 / 134 / 148 | 118 / 136 / 97 | |
| | Served, % of that | 101 / 107 / 104 | 102 / 120 / 129 | 90: met |
| | Unanswered | 0 | 0 | None: met |
| | Longest wait, s | 1.4 / 1.5 / 1.4 | 1.4 / 0.8 / 1.5 | 3: met |
| | Seconds over 100 ms afterwards | 2 / 2 / 2 | 1 / 1 / 2 | 3: met |
| `flood` | Capacity, thousands a second | 115 / lost / 127 | 105 / lost / 89 | |
| | Served, % of that | 90 / lost / 90 | 75 / lost / 89 | 70: met |
| | Unanswered | 1,889,000 / lost / 2,288,000 | 237,000 / lost / 0 | None: missed once |
| | Longest wait, s | 3.7 / lost / 3.6 | 3.7 / lost / 2.8 | 3: missed once |
| | Seconds over 100 ms afterwards | 2 / lost / 2 | 2 / lost / 2 | 3: met |
| `start` | New nodes healthy, s | 49.6 / 48.8 / 48.9 | 13.1 / 12.1 / 13.4 | 15: met |
| | Their first second's p99 at 5,000 a second, ms | 74 / 80 / 64 | 340 / 203 / 346 | |
| | Their last second over 50 ms | 1 / 1 / 1 | 7 / 3 / 8 | Warm by then: missed |
| | A restarted node healthy, s | 31.3 / 31.6 / 31.9 | 12.3 / 7.3 / 9.4 | 15: met |
| | Failures to warm up | 0 | 0 | |

The ranges for `partition` and `all-killed` overlap, so they show no gain. **The floods' capacity was lower with 0.6.0 in four pairs of five,** by 8 to 35%. It is measured about 30 s after a cold start, and the client's flood then
served 121,000 / 163,000 / 125,000 against 140,000 / 144,000 / 153,000. So a one-core node may take longer to compile its code than it did, or be slower. We did not find out which.

The second pair's floods are lost. The generator logged a stack trace from `NodePool` as its loops shut down, and we had kept only the start of each drill's output.
A run with replicas 80 ms apart gave no result for either version. Its relay was probably started with an older Java.

## Single requests again, TLS and small nodes

This was at 80a84682. `bench --rate 90000 --warm-up 12 --seconds 60` followed 30 s of steps with 50,000 customers. Every answer and final balance was right, in all of this section's runs.

| Version | Waits | p50, ms | p99, ms | CPU, µs | p99 of the cold step, 25,000 | p99 of the step at 70,000 |
|---|---|---|---|---|---|---|
| 0.5.0 | 80 / 27 / 24 | 22.1 / 21.7 / 16.6 | 86 / 74 / 46 | 182 / 184 / 184 | 430 / 100 / 456 | 80 / 32 / 27 |
| 0.6.0 | 4 / 23 / 21 | 14.1 / 15.2 / 16.7 | 65 / 44 / 67 | 176 / 175 / 175 | 264 / 132 / 248 | 21 / 27 / 23 |

**Single requests show no gain in rate,** where the goal was 1.5 times. Each version held 90,000 once. 0.6.0 takes 4% less CPU, and its cold step was not the worse one here.

The rest are single runs of 0.6.0. The first came at the end of the second run above, and the others after the third, on new clusters.

| Load | Offered | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|
| Through the client, 120 s | 180,000 | 16.1 | 53.7 | 79 |
| `up --tls`, and `--client --long-names` in steps of 15 s | 60,000, cold | 237 | 647 | 287 |
| | 100,000 | 180 | 406 | 105 |
| | 100,000 | 171 | 377 | 99 |
| | 120,000 | 127 | 306 | 97 |
| | 140,000 | 122 | 262 | 87 |
| | 160,000 | 117 | 220 | 81 |
| `SHARDS=4 small-nodes.sh 12`: single requests in steps of 20 s, with 200,000 customers and 5,000 merchants | 15,000, cold | 31.1 | 312 | 714 |
| | 25,000 | 15.1 | 47 | 374 |
| | 25,000 and a flash sale of 6,000 | 10.3 | 36, and 39 for the sale | 338 |

So 180,000 held in two runs of four. The twelve one-core nodes meet their goal for p99, and miss the median of 4 to 9 ms.

**With TLS and long names, no step came near 50 ms.** The nodes took every payment at their usual CPU, and the wait fell as the rate rose, so something probably waits rather than being full. We have not found what.
A short run of each alone, barely warm on four shared cores at 15,000 a second, did not tell them apart: p50 and p99 were 28 and 230 ms with TLS, and 29 and 83 with long names.

## Half an hour

`payledger bench --rate 20000 --connections 1000 --warm-up 60 --seconds 1800` ran once at 80a84682. Nodes and load shared 12 cores of another machine, whose other cores and disk were busy. It made 36,007,849 payments in
100,028,890 single requests, at 250 µs each, with no mismatch in any answer or in 1,040,002 balances. p50 was 3.9 ms, p99 20.9, p99.9 612 and the longest 971. 21 seconds had a p99 over 50 ms, and 18 of them were among the first 25.

## Not measured

Bulk reads beside the peak, replicas 80 ms apart and the archive's cost were not measured on this code.

## Since the first version

**The first three columns are from other sittings, with shorter steps,** so the ratios are rough. The first version's figures are from [its own entry](baseline.md) and from [that of 0.3.0](figures-of-0.3.0.md).

| Payments a second | First version | 0.3.0 | [0.4.0](figures-of-0.4.0.md) | 0.5.0, above | 0.6.0, above |
|---|---|---|---|---|---|
| The mix through the client, p99 within 50 ms | Not measured | Not measured | 150,000, for 6 s or less | About 120,000 | 200,000-220,000 |
| The mix as single requests, p99 within 50 ms | 10,000-30,000 | 70,000 | About 100,000, for 6 s or less | 70,000-90,000 | 70,000-90,000 |
| Payments alone, batched | 99,000-113,000 | 463,000-517,000, for 20 s | 494,000, for 6 s or less | 307,000-366,000 | 442,000-453,000 |
| CPU for one of those, µs | 181-210 | 33-36 | 21 | 23-29 | 25-26 |

So the main job runs about seven times as fast as the first version's best, through a client that batches, and up to three times as single requests. Batches run four times as fast. Nearly all of that last gain had come by 0.3.0.

The runs with TLS above came before [a fix to the client](bugs/tls-reader-rests-after-each-record.md), which they led to.
