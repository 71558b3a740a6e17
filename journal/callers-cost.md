# What callers cost

## The problem

On 32 cores at 240,000 payments a second of the mix, the callers' loops took 28 µs of a payment's 105, and the generator with the
client took 31. The goals were twice 0.5.0's rate within a p99 of 50 ms through the client, and 1.5 times as single requests.
**Both are missed.** The profile is flat, and these changes cut a few percent each.

## What was changed

Shares are from one profile before and one after, of a lone node or its generator, under the mix through the client on six shared cores.

| Change | Share before | After |
|---|---|---|
| The node counts latencies in striped buckets, and not in Micrometer's timers (`Durations`) | 2.1% | 0.8% |
| The signatures of one millisecond share a reading of the cluster's clock | 1.8% | 0.3% |
| Three loops over tiny lists make no iterator | 2.2% | 0.3% |
| Fields are found by place in objects of up to sixteen names. Payments had outgrown eight | 4.3% | 3.7% |
| A known name is found by its hash | 3.7% | 2.5% |
| The generator collects garbage every four seconds, and not every second | 6.3% | 1.7% |

The generator's busy loops also sleep between ticks, where answers woke them. That was not timed alone. Three generators ran side by side
against one node, at 40,000 a second each, three times. That of 0.5.0 took 44.6, 39.1 and 36.3 µs a payment, the one before these changes 38.6,
33.7 and 30.4, and the new one 37.0, 32.1 and 30.2. The last two ranges overlap.

## Settings under one load

A trial (794b700d) changed its settings every four seconds on the 32-core benchmark machine. The host was very busy in five runs of six, which fell
behind, so only their CPU times count. Cells are µs a payment in three runs, with six, three and six shards, at 235,000 offered through the client.

| Setting | Callers' loops | Replicas' loops | All threads' waits for a core |
|---|---|---|---|
| Unchanged, with five streams to a node | 32.1, 23.1, 24.3 | 37.7, 24.6, 29.0 | 209, 33, 61 |
| **Three streams to a node** | 29.0, 21.7, 21.8 | 37.7, 24.3, 29.0 | 152, 23, 42 |
| Callers' loops rest by the third power of their load, not the fifth | 35.2, 22.6, 23.9 | 42.9, 25.0, 29.1 | 270, 45, 53 |
| Replicas' loops rest by the second | 31.0, 22.6, 23.6 | 39.0, 24.6, 28.0 | 176, 48, 63 |
| Frames go through the local loop of their shard | 29.7, 20.6, 22.7 | 42.2, 25.2, 31.4 | 258, 40, 58 |
| Callers' loops rest by the second, with longer gaps on streams | 29.1, 21.7, 21.3 | 35.0, 24.0, 27.5 | 140, 40, 62 |

Fewer streams were cheaper in each run, so a node now gets another at 75,000 calls a second or 2,048 unanswered ones, and never more than it has threads.
The last row saved as much, but its median was 41 ms against 31 once the third run had caught up. In the one quiet run, of 105,000 single requests,
all loops together took 129-141 µs under eight settings, and 132 unchanged. So none of the other settings was kept.

## What gained nothing

- Touching a packet's calls before their answers (ee1d5510) left the reader's time as it was.
- Other prefetching for allocation, with AVX2 for AVX-512, gave 29.3 µs on a node against 29.4.
- In one run the generator took 46 µs with ZGC or Shenandoah, and 37 with G1. G1's pauses of 14-29 ms would count as latency.
- A cheaper encoding on streams was not built. Parsing is a fifth of the generator, and scanning JSON 3% of a lone node.
- As single requests, writing, reading and polling sockets is about three fifths of both the callers' loops and the generator.

## Against 0.5.0

799eb6ad and 75be9b61 took turns on the benchmark machine, each with `up`'s defaults, its own generator, 200,000 customers and 5,000 merchants.
Steps had 1 s of warm-up and lasted 4 s. Through the client they began with 50,000, 130,000 twice and 25,000. **That is too short for a headline, and
0.6.0 was probably still compiling.** Cores waited for the host for 1,312, 518 and 5 s with 0.5.0, and 908, 242 and 9 s with 0.6.0, so only the third pair was quiet.
The first pair ran out of time before the single requests' final balances. Every other balance matched.

| Offered | Version | Taken, thousands | p50, ms | p99, ms | Third run: µs of nodes, generator |
|---|---|---|---|---|---|
| Client, 50,000, cold | 0.5.0 | 12, 54, 55 | 10,273, 307, 168 | 17,318, 565, 551 | 315, 82 |
| | 0.6.0 | 15, 44, 49 | 4,416, 1,053, 692 | 10,076, 2,857, 1,554 | 506, 85 |
| Client, the second 130,000 | 0.5.0 | 130, 120, 130 | 103, 207, 16 | 324, 1,341, 36 | 87, 43 |
| | 0.6.0 | 123, 125, 130 | 94, 91, 13 | 378, 329, 33 | 138, 28 |
| Client, 25,000 | 0.5.0 | 25 | 7.9, 21, 6.4 | 26, 50, 12 | 265, 115 |
| | 0.6.0 | 25 | 7.5, 29, 7.0 | 18, 52, 18 | 364, 71 |
| Client, 160,000 | 0.5.0 | 160, 156, 160 | 26, 59, 21 | 193, 187, 45 | 72, 40 |
| Client, 200,000 | 0.5.0 | 186, 172, 198 | 139, 271, 28 | 1,104, 1,826, 122 | 56, 34 |
| | 0.6.0 | 176, 206, 199 | 124, 39, 23 | 1,305, 220, 108 | 87, 30 |
| Client, 230,000 | 0.6.0 | 182, 229, 228 | 401, 24, 27 | 2,912, 108, 123 | 78, 27 |
| Client, 260,000 | 0.6.0 | 207, 259, 256 | 386, 25, 26 | 2,765, 156, 102 | 71, 25 |
| Single, 25,000 | 0.5.0 | 23, 25, 25 | 180, 5.8, 5.1 | 483, 13, 10 | 490, 132 |
| | 0.6.0 | 25 | 11, 7.2, 7.1 | 47, 25, 16 | 602, 140 |
| Single, 70,000 | 0.5.0 | 69, 68, 70 | 34, 261, 9.5 | 100, 483, 26 | 221, 85 |
| | 0.6.0 | 69, 70, 70 | 73, 13, 14 | 224, 37, 32 | 248, 78 |
| Single, 90,000 | 0.5.0 | cut off, 64, 90 | 739, 15 | 1,876, 67 | 184, 78 |
| Single, 105,000 | 0.6.0 | 72, 104, 105 | 1,035, 66, 32 | 2,503, 165, 90 | 172, 67 |
| Single, 120,000 | 0.6.0 | 62, 105, 117 | 1,682, 289, 60 | 3,082, 597, 182 | 154, 64 |

## What is left

These runs had six shards. [Three](few-logs.md#three-shards-again) later proved quicker, above all when cold.

- **A cold 0.6.0 is slower than a cold 0.5.0.** In the last two pairs its first step resent 198,000 and 242,000 calls, and 0.5.0's none. On six cores such resends
  were of reads that got 429, and came with or without the changes to streams. The compiler is the likely cause, and six shards may add to it. Neither was shown.
- **From 200,000 to 260,000 neither the median nor the p99 rose** in the quiet run, which points to stalls and not to a lack of cores. Their source was not found.
- **The tail may have grown late.** An earlier build, warmed for longer, had a p99 of 48 ms at 200,000, and a usual second's p99 of 45 ms at 105,000 single requests. Those were
  other sittings. The fewer streams, and [rests only on a crowded machine](pace-by-load.md), came in between and were not timed apart.

## Wrong guesses

- I took a hot iterator for code that was never optimized. It was optimized, and why it cost 150 ns a step is not known.
- I expected the pace's interpolated settings to be far from the best.
