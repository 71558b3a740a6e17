# Where a replica's time goes

**The goals of twice 0.7.0's rate and twice TigerBeetle's are missed.** Flushes became about a quarter cheaper, and asking a large run's filter half as dear.
That took 4 to 11% off a replayed leader. Real nodes showed no gain beyond their noise, and no format changed.

## The measurement

[`measure.py`](trials/loops/measure.py) ran real nodes, and [`tree.py`](trials/loops/tree.py) read one async-profiler run of each load. The mix ran at 260,000 a second
through the client, on three nodes that shared 32 EPYC cores with the generator. Its median was 56 ms and its p99 264. The batches ran flat out on three one-core nodes of a busier machine,
at 102,000 a second, with 456 and 848 ms. Both predate the changes below. The limits are estimates from the unit costs of a write, a sync and a cache miss.

| µs for a payment | The mix, all nodes | Its limit | Share of a leader's loop | Batched, one follower |
|---|---|---|---|---|
| HTTP, the gateway, sockets and consensus | 26.3 | 4.5 | 14% | 1.7 |
| Applying | 16.0 | 3, with the next row | 58% | 2.6 |
| Naming rows and asking filters | 3.1 | | 11% | 0.5 |
| Reads | 2.5 | 0.5 | 13% | |
| Flushes and merges | 3.0 | 1.5 | | 2.4 |
| The log and its syncs | 2.8 | 1.0 | | 0.3 |
| The audit | 1.3 | 0.5 | | 0.3 |
| The compiler and the rest | 5.7 | 0.1 | 4% | 1.8 |
| **All** | **61** | **11** | | **9.6** |

Of the leader's loop, accounts take 16%, refunds and disputes 10%, claims and results 8%, and successes and uses 3% each.

## Why 32 cores stay partly idle

Each row is one run of a few seconds. The rows marked † are from a second sitting on a busier host.

| Load | Shards | Thousands a second | p50; p99, ms | Cores used, with the generator's | Leader's and follower's loops, % | Threads waiting for a core |
|---|---|---|---|---|---|---|
| The mix at 240,000 | 3 | 238 | 41; 137 | 22 | 76; 59 | 5 |
| | 6 | 240 | 25; 74 | 24 | 55; 36 | 9 |
| The mix at 340,000 | 3 | 320 | 110; 515 | 23 | 87; 70 | 7 |
| | 6 | 335 | 77; 236 | 26 | 58; 46 | 16 |
| Batched, 48,000 outstanding | 3 | 634 | 75; 106 | 17 | 79; 72 | 4 |
| | 6 | 576 | 69; 280 | 19 | 46; 38 | 8 |
| 200,000 outstanding | 3 | 452 | 390; 1,009 | 14 | 56; 48 | 3 |
| | 6 | 930 | 203; 335 | 26 | 65; 59 | 17 |
| 150,000 outstanding † | 3 | 569 | 256; 395 | about 20 | 92; 80 | |
| | 6 | 775 | 185; 305 | about 22 | 63; 54 | Loops alone: 6.6 |
| The same, with no disk † | 6 | 912 | 160; 246 | about 26 | 73; 65 | Loops alone: 6.1 |

- **With three shards, nine loops are the limit.** A follower's is nearly as busy as a leader's, so moving the leader's own work away would give at most a quarter.
- **With six, the benchmark's 48 batches are the limit.** The rate is that number over the latency, which more shards do not lower. With more outstanding, six shards took 1.4 to 1.5 times the best of three.
- **Then threads wait for cores while others are idle.** Six shards make 33 loops, which spent a fifth of their time in run queues, and a payment passes about two dozen of them.
  Either the work comes in bursts, or the guest's scheduler passes over halted cores. We did not find which.
- **The disk may come next.** A batched payment writes about 1 KB over the three nodes, so twice the rate needs over 1 GB a second. In the slowest runs a write took 2.5 to 4 ms, and not 0.4.

`up` keeps three shards. Six were better in these single runs of the mix near overload, but [three alternating pairs](few-logs.md#three-shards-again) found them worse up to 230,000 a second.

## What changed

[`LeaderReplay`](trials/replay/LeaderReplay.java) runs one shard with its store and audit. The two builds ran at once on a very busy machine, so only figures within a pair compare.
The journal's chain and every account's row were the same in each pair.

| Change | Why | By itself |
|---|---|---|
| The undo log finds a record by its page, and a flush or the audit loads a window of records together. A new filter is checked in windows, a large resident table that is written whole gets none, and a sort passes over the bytes that all keys share | A late flush spent 7% of a one-core node in a skip list and its cache misses | The store went from 2,351 to 1,694 ns batched, and from 2,917 to 2,450 for the mix, in one pair each |
| A write searches its memtable once, a memtable of new keys keeps its index emptier, a resident row is found without hashing, and a Bloom filter is asked without branches | A claim searched a full index five times | Naming and applying went from 4,062 to 3,940 ns batched, and from 6,191 to 6,168 for the mix. That is within the noise |
| A ribbon filter is asked about a window one bit at a time | These took 7% of a replay of 24 million payments, and a month's ledger has dozens | From 215-267 to 118-138 ns for a key and a filter, by [`AskFilters`](trials/replay/AskFilters.java) |

| All three, ns for a payment | Before | After |
|---|---|---|
| Batched: the store | 2,047 / 2,644 / 2,079 | 1,538 / 1,849 / 1,635 |
| In all | 6,652 / 7,613 / 7,062 | 5,923 / 7,185 / 6,760 |
| The mix: the store | 3,494 / 3,326 / 3,112 | 3,261 / 2,792 / 2,618 |
| In all | 16,828 / 14,933 / 13,258 | 15,834 / 14,158 / 12,067 |

The price is in a table that stops being resident. Until its next merge, a key that it lacks is looked for in the run without a filter, on a worker.

## Against 0.7.0

Release 0.7.0 and 47ba7eea took turns on 32 cores, with 200,000 customers and steps of 5 or 6 s. The one-core clusters had a million customers, and ran side by side for 15 s.
The later build also has every other change since that release. Every answer and final balance was right. **Every range covers no change.**

| | 0.7.0 | 47ba7eea |
|---|---|---|
| The mix at 200,000: p99, ms | 188 / 52 / 57 | 60 / 48 / 96 |
| At 260,000: p50, ms | 59 / 49 / 43 | 37 / 27 / 71 |
| CPU there, µs | 65 / 62 / 61 | 62 / 58 / 68 |
| Batched with 150,000 outstanding, thousands a second | 594 / 671 / 562 | 704 / 662 / 590 |
| Batched on one-core nodes, likewise with 48,000 | 122 / 157 / 133 | 120 / 144 / 147 |

TigerBeetle was not run again, since its makers' packages have only its clients. So [the last ratio](against-tigerbeetle.md) of 1.3 stands.

## What stands in the way

A cache line costs about 37 ns on these machines even when 64 are asked for together, as `AskFilters` shows for a Bloom filter. By our count a batched payment touches about 25 at random on each replica,
which is 0.9 µs of 4 to 5. The rest is spread thinly: after loading memory, the largest compiled method has 8% of the loop, and the tenth has 2%. Other limits for inlining changed nothing.

These designs were weighed by that profile, and not built.

| Design | Most that it saves | Why not |
|---|---|---|
| No row for a use until its claim expires | 10% of a replica | The row must still be written a month later, so much of that gain exists only in a short benchmark. The audit would lose its only other trace of a claim |
| A memtable of uses with no index | 3% | Duplicates would reach every cursor and sum |
| Claims and results logged once | 9%, by a prototype | Moves and seals need them in slot order, and the filters remain |
| Successes by position | 7% of the mix | It needs a new kind of file |
| A short path for refunds | Under 10% of the mix's loop | The general rules would have to stay for cards and splits, so they would be written twice |
| Naming rows on another thread | 8% of the loop | It gives one core nothing, and six shards give more |
| Checkpoints half as often | 7% | It doubles the replay after a crash |

## Wrong guesses

- We expected real nodes to apply far more slowly than the replay, for some cause that could be removed. On the same busy machine they took 2.6 µs against 2.2 to 2.5.
- We expected fewer hashes and searches to take a tenth off the loop. They took at most 3%.
