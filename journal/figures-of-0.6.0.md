# The figures of 0.6.0

These are all the runs behind the one-machine figures in [Performance](../docs/operating/performance.md). None is left out.

## Method

Each sitting had a new virtual machine with 32 AMD EPYC cores, 128 GiB, one disk and JDK 25, in January 2027. It ran nothing else, but its host had other tenants. **Waits** are the core-seconds for which
its cores waited for the host's during a whole run. 0.5.0 (799eb6ad) and 0.6.0 took turns, 0.5.0 first, and each run had a new cluster. Slashes separate a version's three runs, in order. Only figures from
one sitting can be compared. The sittings took place while the release's last fixes were made, so each names its commit.

Unless a section says otherwise, the cluster is three nodes from `payledger up` with the defaults: three shards, fsync, the audit, and in 0.6.0 an archive on the same disk. Each version's own generator ran
on the same machine, with the standard mix of 1,000,000 customers, 40,000 merchants and untagged random keys. CPU is that of all three nodes, for one payment and all that comes with it.

## The mix through the Java client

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

**0.6.0 reaches 50 ms at 180,000 a second, and 0.5.0 at 120,000. That is 1.5 times, and the goal was twice.** Both rates are on the edge: each held once, missed once, and once had a p99 that rounds to 50.0. The estimated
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

## Since the first version

**The first three columns are from other sittings, with shorter steps,** so the ratios are rough. The first version's figures are from [its own entry](baseline.md) and from [that of 0.3.0](figures-of-0.3.0.md).

| Payments a second | First version | 0.3.0 | [0.4.0](figures-of-0.4.0.md) | 0.5.0, above | 0.6.0, above |
|---|---|---|---|---|---|
| The mix through the client, p99 within 50 ms | Not measured | Not measured | 150,000, for 6 s or less | 120,000 | 180,000 |
