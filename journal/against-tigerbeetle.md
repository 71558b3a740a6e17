# 0.6.0 against TigerBeetle

Three one-core machines take 1.3 times TigerBeetle's batched payments. Three four-core machines take 1.9 to 2.0 times with the default of one shard, and 2.1 to 2.6 times with three shards.
**The goals of twice and five times are missed.** At 25,000 a second payledger has the shorter tail, and on one core TigerBeetle has the lower median.

## Method

Each set had three virtual machines with 4 GiB a core, about 2 ms apart, and a generator on a fourth. The contenders took turns on new data, with three replicas, fsync, no TLS, a million customers and 40,000 merchants.

- **payledger** (ab1f1211, with no archive) ran `bench --payments-alone --batch 1000 --minimal` with random keys. After 30 s of warming it ran flat out for 120 s, or for 60 s with one shard on four cores.
  Then it took 25,000 a second for 20 s on new accounts. Every answer and final balance was right.
- **TigerBeetle 0.17.10** and its Java client were built from their source, as a release. Its makers' binaries could not be had, nor the compiler for the later 0.18. A payment was two linked transfers with time-ordered ids.
  It took two million payments in full batches, and then 25,000 a second for 20 s from one client. Nothing was refused, and the fee account's balance was right. Its other balances were not read.

TigerBeetle's flat-out runs lasted only 15 to 24 s, so its store stayed smaller than payledger's, which took 13 to 39 million payments.

## Results

Slashes separate the three runs, and times are in ms.

| | Payments a second | p50 there | p99 there | p50 at 25,000 | p99 at 25,000 |
|---|---|---|---|---|---|
| One core: payledger | 127,200 / 109,100 / 114,500 | 336 / 383 / 397 | 925 / 1,367 / 872 | 25 / 19 / 16 | 67 / 67 / 64 |
| TigerBeetle | 97,500 / 82,700 / 88,900 | 77 / 87 / 83 | 128 / 161 / 152 | 12 / 14 / 10 | 106 / 123 / 94 |
| Four cores: one shard | 247,400 / 234,500 / 264,300 | 183 / 202 / 179 | 416 / 288 / 266 | 10 / 14 / 11 | 36 / 33 / 33 |
| Three shards | 279,500 / 316,300 / 327,400 | 165 / 149 / 142 | 303 / 236 / 244 | 20 / 19 / 18 | 36 / 40 / 36 |
| TigerBeetle | 132,700 / 121,800 / 132,200 | 218 / 232 / 223 | 455 / 688 / 480 | | |
| TigerBeetle, just afterwards | 107,300 / 126,600 / 124,200 | 281 / 236 / 238 | 526 / 494 / 440 | 20 / 12 / 17 | 113 / 107 / 105 |

Our script ended TigerBeetle's first three runs on four cores during their step at 25,000, which is why it ran three more. Flat out, latency mostly shows how much is outstanding:
48,000 payments for payledger, and 8,000 or 33,000 for TigerBeetle.

CPU limits payledger. In the trials below its one-core machines were full, and with three shards the four-core ones were 80% busy. TigerBeetle used about half of a core.

## Choosing the settings

These are single runs on the same machines, half an hour earlier. payledger was a6aa43cb, for 40 s. The bold settings were used above.

| Thousands of payments a second | One core | Four cores |
|---|---|---|
| TigerBeetle with 4 clients, and a grid cache of 1 GiB or 12 | 77 | 113 |
| With caches of 256 MiB for accounts and 1,280 for the grid, or 1 GiB and 8: 2 clients | **89** | 100 |
| 4 clients | 86 | 106 |
| 8 clients | 84 | **140** |
| 16 clients | 61 | 114 |
| payledger, one shard | **112** | **243** |
| Three shards | 68 | **314** |
| The better of those, with 96,000 or 192,000 outstanding | 121 | 324 |
| 0.5.0, one shard | 89 | 189 |

At 25,000 a second, four clients doubled TigerBeetle's median. Three shards on four cores had a median of 35 ms and a p99 of 68 to 92 there, nearly twice the later runs', for a reason that we did not find.

**The ratios are lower than [0.4.0's](figures-of-0.4.0.md#against-tigerbeetle),** which were 1.8 to 2.1 and 3.3. TigerBeetle took 1.7 to 1.8 times as much as it did then. Its version, its caches and the hosts all differ, so we cannot say how much each gave.
