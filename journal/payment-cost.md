# What a batched payment costs

## Problem

Release 0.1.0 took 44-55 µs of server CPU for a batched payment, over three replicas, against a goal of 30. The profile was flat:
applying commands was about 40% and no method was above 5%. A payment allocated about 18 KB in all.

## Options

| design | outcome |
|---|---|
| [Replicating outcomes](replicating-outcomes.md) | A seventh at most. Not chosen. |
| A second path for plain payments, on raw bytes | Estimated from the profile at 1 µs a replica. It would state every rule of a payment twice. Not built. |
| Accounts kept as objects, and written back late | The audit takes a view each second, and few customers pay twice in one. Not built. |
| **Cut each cost where it is** | Below. |

| change | why |
|---|---|
| 128-bit sums in place of `BigInteger` (ec99988) | Some twenty objects a payment, each with an array |
| Accounts saved every 32 commands (fb2d890) | An entry's own garbage pushed them out of the cache before its end |
| [One sketch for the audit](audit.md) (e135c74, 073e148) | From 9% to 5%, and less for the collector to copy |
| Radix sort, and recycled index arrays (a4f8da5) | Each memtable left megabytes for the old generation |
| Journal pages read in order (575ece9), and joined as they are (d5f094d) | Each record searched its page; each merge compressed it again |
| A generated class for each record's encoding (b427eb2) | Composed method handles made three indirect calls at each list or choice. Applying took 1-14% less in three pairs of runs. |

## Result

`payledger bench --payments-alone --batch 1000 --flat-out --warm-up 15 --seconds 15` on a quiet 32-core EPYC that also ran the load.
Each commit ran three times, alternately with 0.1.0. One run of each new commit had a profiler attached.

| | shards, collector | payments/s | server CPU a payment |
|---|---|---|---|
| 0.1.0, six runs | 6, parallel | 360,000-493,000 | 43.5-54.8 µs |
| d5f094d | 6, parallel | 609,000-645,000 | 32.6-34.8 µs |
| 800cc8c | 3, G1 | 504,000-527,000 | 31.0-34.2 µs |

**The goal of 30 µs is missed**, and the aim of 11 is far off. The last row has the defaults that suit single requests. Its nine
shard threads are the limit, and over a third of the machine is idle. Its CPU went to applying (42%), HTTP and JSON (20%), flushes
(13%), merges (7%), the audit (5%), peers (5%) and the log (2%).

## Wrong guesses

- `BigInteger` looked like the allocation. Removing it left the bytes allocated the same, as the records around the sums were most of them.
- Copying a string's characters in a loop saves an array, and was written for speed. It was 9% of a shard's profile, and
  `getBytes` is quicker.
- Larger allocation prefetch distances, and AVX2 in place of AVX-512, changed nothing that three runs could show.
- Runs on different cores of a busy machine differed by more than any of these changes. Two builds that share one core at the
  same time can be compared to a few percent.

## Cold accounts

With 15 million accounts on one shard, all in the page cache, reading a payer from its file takes about 6 µs: 45% in the two system
calls, 32% in the index and 13% decompressing (one profile). At 6,000 payments/s that is 4% of a one-core node, so it was left. A miss in the
page cache stopped the shard's thread. [Applying a payment in place](flat-shard.md) tells what came next.
