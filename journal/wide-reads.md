# Reading a wide account

## Problem

A busy merchant has a part on every shard, and a read must hear from each after it began. Alone, that is two socket writes for
each shard. Release 0.2.0 shared such reads among 16 sweepers, every 120 ms, for accounts on 48 or more shards. On 960 one-core
nodes, merchant reads then had a p99 of 511-629 ms, against a goal of 250. In the model below, reads of merchants were 31% of a
leader's frames.

## First options

The writes were [counted in simulation](large-clusters.md#counts-in-simulation), at 31e294d.

| option | result |
|---|---|
| Retire idle parts | Built and kept. A quiet merchant is read from its home alone. It does nothing for a busy one |
| The grid of relays | 11-15% fewer writes from 48 nodes up |
| Share sweeps, on a few nodes | Built and kept. About a fifth of the writes at 333 nodes and a sixth at 999, for up to 80 ms of waiting |
| Push changed totals to a node that keeps the sums | Not built. A read must still prove that it has heard from every shard since it began, which is a sweep |

## Making sweeps cheap

`FrameCountTest` runs the standard mix on real gateways and shards. A message takes 2 to 10 ms and work takes no time, so waits
come from the protocol alone. The rows are 300 shards at 25,000 payments/s, with 5 sweepers (16 in the first row).

| design | a leader's frames a second: mean, busiest | of which merchant reads and sweeps | merchant read: p50, p99, longest ms | bytes to and from the sweeper, a read | sweeper's µs a read |
|---|---|---|---|---|---|
| 0.2.0's: a query and a full reply for each part (aec7bd7) | 563, 874 | 175 | 74, 169, 525 | 5,062 | 179 |
| Packed sweeps (4070e5d) | 469, 665 | 80 | 76, 178, 950 | 477 | 87 |
| **Those, reading only the home again** (75e5fa7) | 469, 574 | 80 | 75, 118, 132 | 617 | 67 |
| **With [invitations](first-payments.md) too** (68e63ad) | 450, 568 | 80 | 76, 120, 161 | 614 | 60 |
| Only the parts that changed (61fa209; removed in d4a6783) | 450, 568 | 80 | 76, 120, 161 | 614 | 124 |

These were measured afterwards, once at each commit. The counts and waits repeat exactly. The µs are real time on a busy machine,
so only a factor of two means anything. The figures noted during the work were 563 to 454 frames, and a p99 of 169 to 120 ms.

```sh
./mvnw -Dquick -pl ledger test -Dtest=FrameCountTest \
  -Dframes.shards=300 -Dframes.sweepers=5 -Dframes.rate=25000 -Dframes.merchants=40000 -Dframes.seconds=30
```

- **Packed sweeps.** The home gives an outline in place of its whole span, each shard gets one query for all waiting accounts, and
  only totals go back to the asker. A sweeper then does less for a read, so fewer are needed, and each costs every leader a frame a
  sweep. Sweeps start at 4 parts, which took direct reads of parts from 35 a second on a leader to 1.
- **Reading only the home again.** Packing alone made the tail worse. A busy merchant's home gives rights so often that over one
  read in a hundred was incoherent, and waited for a second sweep. Checking the counters both ways lets the parts be added to an
  outline that was read after them.
- **Only the parts that changed** lost. A shard's query fell from 301 to 212 bytes, and from 20-22 to 18 µs, but no frame was saved.
  The sweepers did twice the work and kept up to 20,000 parts for each shard, and every posting had to note its account.

## The interval

It grows with the shards, to 70 ms, so that a sweeper sends about 4,000 frames a second at most. Its floor matters in small
clusters. With 32 shards, 5,000 payments/s and one sweeper, otherwise as above:

| | frames a second on a leader, for merchant reads and sweeps | merchant read: p50, p99 ms |
|---|---|---|
| No sweeps (aec7bd7) | 326 | 28, 37 |
| Every 20 ms (39caa7b) | 69 | 49, 69 |
| **Every 30 ms** (68e63ad) | 52 | 52, 78 |

So a sweep doubles the wait of a cluster with time to spare, and there are none below 25 shards.

Runs on 900 nodes settled [how many sweepers](large-clusters.md#how-many-sweepers) there are, and showed that their queues
[needed a bound](large-clusters.md#the-sweepers-ran-out-of-memory).

## Payouts

The same count showed a payout from a wide account holding up its home. Each of 300 yields decoded and encoded all 300 links, in
one log entry on every replica. The span is now stored once for a gather (f50d92e), which took a payout's mean time on the shard
from 594 to 75 µs, in one run each.

## Wrong guesses

- **Any node can share a sweep among its own reads.** At 1,000 nodes each takes 2.5 merchant reads a second, so there is
  nothing to share. Reads have to be sent to a few nodes first.
- **A sweeper can read the homes too**, and then that it cannot. Homes answer at different times, so a sweep that waited for them
  all would be blocked by one dead shard, and 0.2.0 left the home to the asker. But a popular account's home then gets a frame for
  every read. A sweeper now reads the home of an account that the asker remembers as wide, and each account joins whichever sweep
  follows its own home's answer.

## Sweeping in turns

The sections above describe 0.3.0. On the rebuilt node a merchant's read still took about twice as long as a payment, and all of them passed
through the same few nodes. Three things changed:

- **The home and the shards are asked at once.** A gateway remembers the accounts that it saw on most shards, up to 131,000 where it
  was 256. A sweep asks every shard about them, and waits only for those that the home then names. Parts could already be added to an
  outline that was read before or after them, so the proof is the same.
- **Sweeps are 10 ms apart,** not 30, and are shared from 13 shards, not 25.
- **Nodes take turns** of 200 ms. Nothing is remembered about a node that failed, since its turn soon ends, so the probing and shunning went.

A trial build switched design every 17 s under one load: 96 one-core machines, 32 shards, and the mix at 25,000 payments a second through
the client. There were 4,000 merchants, so that nearly all were wide, as after some minutes of the usual load. Each cell has two
steps of 10 s, as p50/p99 in ms. A third round ran while the nodes were still compiling, with its steps out of line, and ranked them the same.

| design | payments | merchant reads |
|---|---|---|
| Before: one sweeper, the home first, every 30 ms | 71/144, 73/144 | 166/252, 174/283 |
| At once, every 10 ms, on one fixed node | 72/147, 72/137 | 108/174, 100/160 |
| **The same, in turns** | 74/148, 72/135 | **107/181, 98/159** |
| The same, straight to the leaders and not through the grid | 77/183, 75/169 | 130/251, 130/256 |
| No sharing: each gateway asks every shard | 83/164, 79/150 | 87/160, 80/139 |
| A quorum sweep at its best: the first two of each shard's three replicas | 80/160, 76/144 | 90/187, 84/155 |
| Totals on three nodes, at their cheapest | 121/201, 116/191 | 32/66, 32/62 |

The last two rows are [trials](trials/split-reads/README.md) that send the messages and give wrong answers, so real ones could only be slower.

**The quorum sweep was not built.** It needs followers that commit entries between themselves, and a rule for which entries touch an
account. Even without those waits it took 15 ms from the median and nothing from the p99, and it cost payments 4-6 ms. A simulation had promised
a tenfold gain, but there only leaders stalled. Here a message waits at every hop, and all three replicas of a shard are at the end of the same
path. The trial had no tree of collectors, which would save its messages and add a hop.

**So a read still waits for the slowest of its shards.** That costs about a fifth over a payment's p99, on machines where a customer's read from
one shard has a p99 of 90-97 ms. Nothing ran on more than 96 machines.

Each leader now gets 100 frames a second from sweeps, where it got 33. That did not show in its CPU at this size, and may at 1,000 machines.

Totals on three nodes make reads three times faster and payments 60% slower, which is the wrong way round for this product.

With 8 shards on 24 machines at 12,000 a second, sharing lost. Merchant reads had a median of 61-64 ms unshared and 68-81 shared, in three
steps each, and no difference in CPU or packets could be seen. Twelve shards is a guess between the two sizes.

**Wrong guesses.** I expected the fan-out to be a large part of the mix's cost. Its frames ride in packets that leave anyway: with no fan-out at all,
as in the last row, leaders were 52-57% busy against 60-61%. I also expected turns to lose, as each node would run the sweeping code cold. They
did for the first minute or two only.
