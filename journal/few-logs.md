# Few logs, and the cost of applying

## Problem

Each shard is one log, and one loop on each of its nodes applies it. With one shard a payment is one step and the entries are full, but
that loop limits the rate. With several, two payments in three take two steps, and each log has its own packets and fsyncs. A prototype
of 0.5.0 on twelve shared cores found that one shard halved the median (4.7-5.7 ms against 8.5-11.6), and halved the batched rate too.
It also ran batches 1.23 times as fast without the audit, and 1.07 times without an index for the uses of keys.

## How many shards

These are three nodes and the generator on the 32-core benchmark machine, after [a step became one round trip](one-round-trip.md), with
200,000 customers. **Each column is one run with steps of 2 to 4 s.** The nodes were cold, and the client's steps came first, so the compiler
was still busy in them. They show what saturates, and not the rate that holds within 50 ms. Latencies are p50 and p99 in ms.

| shards | 1 | 2 | 3 | 4 | 6 |
|---|---|---|---|---|---|
| Client, 25,000 | 4.1, 12 | 4.8, 12 | 6.2, 16 | 6.3, 12 | 6.7, 48 |
| Client, rate taken of 210,000 | 143,000 | 199,000 | 185,000 | 203,000 | 206,000 |
| There, latency | 569, 1,840 | 73, 264 | 95, 884 | 31, 1,044 | 40, 198 |
| There, the nodes' CPU for a payment, µs | 52 | 65 | 78 | 80 | 84 |
| There, the busiest replica's loop; the machine | 96%; 43% | 91%; 68% | 79%; 76% | 57%; 81% | 51%; 81% |
| Client, rate taken of 280,000 | 140,000 | 212,000 | cut off | cut off | 257,000 |
| Single, 25,000 | 2.9, 6.9 | 4.1, 9.9 | 4.9, 12 | 6.4, 15 | 6.1, 18 |
| Single, 80,000 | 8.7, 110 | 16, 105 | 10, 32 | 51, 148 | 20, 108 |
| Single, rate taken of 120,000 | 114,000 | 119,000 | 109,000 | 108,000 | 116,000 |
| Batched, 48,000 in flight | 260,000 | 384,000 | 436,000 | 512,000 | 589,000 |
| There, CPU for a payment, µs | 20 | 24 | 29 | 30 | 33 |
| Core-seconds that the machine waited for its host | 1 | 6 | 41 | 62 | 5 |

The two steps that were cut off met the script's limit of 45 s for a row, so those rows' final balances were not checked. All others matched.
Median pauses of the collector were 5 to 19 ms, and the longest was 65.

One shard stops at 140,000 of the mix, with 14 cores busy. So a machine with fewer cores is full before that shard is, and more shards only cost it.
On six cores of a very busy machine, the client's mix gave these ranges in three alternating runs, with every balance checked:

| | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|
| One shard, 20,000 a second | 4.8-8.7 | 15-32 | 121-129 |
| Three shards | 31-49 | 92-139 | 147-184 |
| One shard, 35,000 a second | 11-23 | 30-86 | 67-76 |
| Three shards | 25-117 | 70-304 | 86-94 |

**`up` therefore makes one shard where up to three nodes have under five cores each.** That costs such a machine some of its batched rate: half, in the
prototype.

### Warm, on 32 cores

These runs came after [the store kept more in memory](busy-store.md), with 200,000 customers and 5,000 merchants. Each column is one run on a quiet host: 22 s of
batches, and then the client's mix in steps of 9 s, of which the first only warmed up. Latencies are p50 and p99 in ms. The last column is [described below](#one-log-that-several-loops-apply).

| | 3 shards | 6 shards | 6 shards, no audit | 6 lanes, no audit |
|---|---|---|---|---|
| Young generation | 3 GB | 512 MB | 3 GB | 3 GB |
| Batched, 48,000 in flight | 555,000 | 810,000 | 847,000 | 576,000 |
| There, the nodes' CPU for a payment, µs | 23.7 | 26.3 | 24.4 | 21.7 |
| There, a leader's loop busy; the machine idle | 78%; 54% | 66%; 23% | 68%; 25% | 79%; 55% |
| Client, 200,000 | 17, 42 | 19, 48 | 17, 41 | took 168,000 |
| Client, 240,000 | 31, 95 | 28, 105 | 31, 192 | took 185,000 |
| There, CPU for a payment, µs | 67 | 75 | 73 | 56 |
| There, a leader's loop busy | 76% | 52% | 52% | 73% |

On those single runs, we gave three nodes with eleven cores each six shards (1b8282c7), one for each of their replicas' loops. Six seemed to hold the mix as well as three, left their loops room, and took half as
many batched payments again. They cost about a tenth more CPU, and the cold runs above gave them a median that is 0.5 to 1.2 ms longer. On a noisy host, single requests cost about 5% more with six,
and no difference in p99 could be shown.

### Three shards again

That was a wrong guess. Six shards (807a2a51) and three (a890d1f8) then took turns on the benchmark machine, with nothing else changed. Every answer and final balance was right.

```sh
payledger bench --client --rate 50000,130000,130000,130000,130000,25000,160000,200000,230000 --warm-up 1 --seconds 7 --customers 200000 --merchants 5000
```

| Offered | Shards | p50, ms | p99, ms | The nodes' CPU for a payment, µs |
|---|---|---|---|---|
| 50,000, cold | Six | 2,044 / 1,816 / 950 | 4,514 / 3,299 / 2,638 | 506 / 456 / 518 |
| | Three | 672 / 175 / 34 | 2,566 / 1,235 / 628 | 371 / 389 / 422 |
| The last 130,000 | Six | 77 / 17 / 11 | 221 / 51 / 45 | 101 / 113 / 115 |
| | Three | 23 / 9.1 / 9.2 | 106 / 21 / 23 | 86 / 85 / 87 |
| 25,000 | Six | 21 / 7.4 / 6.5 | 73 / 22 / 14 | 363 / 396 / 373 |
| | Three | 6.9 / 5.9 / 5.8 | 19 / 16 / 13 | 275 / 262 / 264 |
| 160,000 | Six | 94 / 29 / 12 | 340 / 96 / 97 | 84 / 91 / 101 |
| | Three | 27 / 11 / 11 | 85 / 33 / 35 | 76 / 74 / 73 |
| 200,000 | Six | 119 / 87 / 18 | 1,577 / 445 / 64 | 84 / 78 / 87 |
| | Three | 45 / 15 / 14 | 247 / 42 / 42 | 67 / 68 / 68 |
| 230,000 | Six | 76 / 116 / 20 | 538 / 474 / 72 | 77 / 65 / 77 |
| | Three | 89 / 26 / 22 | 256 / 120 / 76 | 60 / 65 / 65 |

The host grew quieter with every run, which favours three. Cores waited for it for 587, 248 and 3 s with six, and for 346, 22 and 1 s with three. In the quiet pair, three shards held 200,000 a second within 50 ms, and six held 130,000.
Up to that rate the ranges of CPU do not overlap. **So `up` makes three shards on 32 cores,** and whoever sends only batches can give `--shards 6`.

## One log that several loops apply

This was tried on one replica and then on real nodes. **Several shards were faster, so it is not in the product.**

A shard's state would be cut into **lanes** by slot, each with its own store, journal and loop, as a shard has now. They would share one log. An entry is
applied in two phases with a barrier after each. First every lane claims its keys. Then every lane executes the payments of its payers, with the claims
of the first phase. So a payment is one step whatever its key, and there is one fsync and one packet for all lanes. Lanes share no rows, so the
outcome does not depend on their timing. Merchants keep a part in each lane, and rights move between lanes as they do between shards.

[`trials/lanes`](trials/lanes/Lanes.java) does that with real shards and stores. It leaves out flushes, reads and the routing of calls to lanes, so it is a
bound. These are wall nanoseconds for a payment and its success notice, as the range of three replays, with threads that sleep or spin at the barrier.

| payments in an entry | machine | one lane | two | four | six |
|---|---|---|---|---|---|
| 100, sleeping | benchmark | 2,465-2,605 | 2,018-2,189 | 1,715-1,767 | 782-968 |
| 100, spinning | benchmark | | 1,755-1,876 | 1,172-1,313 | 609-716 |
| 1,000, sleeping | benchmark | 2,270-2,292 | 1,508-1,571 | not reached | not reached |
| 100, sleeping | shared | 2,276-2,618 | | 1,057-1,105 | |
| 1,000, sleeping | shared | 1,819-2,414 | | 744-782 | |

Two lanes gain only 1.2 to 1.5, since a claim and an execution apart cost more than one command. Four gain 1.4 to 2.6, and six about 3. The jump from four
to six is not explained. A real loop spends 7 µs on a payment of the mix and not 2.5, so reads, replies and the rarer commands must go to the lanes too.

The table of shards bounds the prize: one shard's 52 µs against 78-84, plus the second command, and a median of 4.1 ms against 6.2-6.7. With the generator's
40 µs, 32 cores would then carry about 320,000 of the mix, where six shards took 257,000. It does nothing for batches, which several shards spread as well.

### On real nodes

That estimate was wrong. The two patches in [`trials/lanes`](trials/lanes/2-lanes.patch) apply in order to 0e04db50. With `-Dlanes=6` on the nodes of a cluster of one shard, gateways
see six shards, and send all their frames to the one log. The replica's loop and five more threads apply each entry in the two phases, so a payment is one step. They
also write the replies and answer each round of reads side by side, and spin for 30 µs at a barrier before they sleep. Every lane flushes and checkpoints, and a follower confirms
the sum of their digests. The trial has no audit, restart or forced quorum, only lane 0 has a janitor, and a lane waits for the disk itself.

The table above has its one run. **Lanes took 0.68 of six shards' batched rate, and fell behind at 200,000 of the mix.** They cost 11% less CPU for a batched payment, and the disk
was flushed 470 times a second against 2,170. But half the machine stood idle. One loop still checks, copies and sends every frame while the lanes wait, and all of them wait for the entry's fsync and for
the slowest lane. Separate shards fill each other's waits. Longer spins, and a loop that only replicates while other threads run all the lanes, were not tried.

Every final balance was right. But 5,497 first answers to batched payments were marked as replays, so that row failed its check. We did not trace that. The second phase
does not remember frames that are sent again, which would explain it.

Tagged keys show what one step is worth without a shared loop. Before the store's changes, six shards took 930,000 batched payments with them, and had a median of 12 ms at 200,000 of the mix, in one run.

**A pipeline around one core** was judged from the profile, and not built. Of a replica's time on batches, naming and prefetching rows is 14%, decoding 6%,
hashing about 5%, and writing the rows of keys 19%. The rest reads and changes accounts and keys in order. If those four left the loop at no cost, one
shard would gain 1.8 times on batches, and less on the mix. Six shards give 2.3 times today.

## Cuts to applying and the audit

The profile is flat. These are shares of all three nodes' CPU under batches, with three shards on six shared cores, from one profile before and up to three after.
**None of them is large enough to show in the rate, and none was timed on the benchmark machine.**

| change | before | after |
|---|---|---|
| Uses of keys, successes and marks reach their memtable 64 at a time, so their slots of the index are fetched together (`StagedWrites`) | 4.6% for the uses | 2.4-3.2% |
| The audit keeps each account's latest note in one array, and prefetches its last look-ups (`LatestNotes`) | 4.6% | 3.5-4.2% |
| The janitor's sums take a short payment's figures from its head, and a page's reader keeps its last record | 3.4% | 1.3% |

What is left: finding and loading accounts 9%, storing them 5%, naming rows 6%, flushes 9% (a third of it compressing and writing, and a fifth sorting), the audit 7%, and the
archive 2%. Each worker's copy of a shard also scans the registers as it is made, which is 0.7% of the mix.

**The audit used to give up at high rates.** A shard's notes hold 190,000 payments, and a round came once a second. Beyond that rate they overflowed, and the
balances were left to the scrub. Now the rest between rounds shrinks, to as little as 50 ms, until the notes fill a third of their space (`RoundPace`). So a
shard that is this busy now pays for checks that it used to skip, and one shard's 260,000 above cannot be compared with earlier figures.

One node with a heap of 512 MB, whose notes hold about 85,000 payments, showed that in one run each. The audit spent 0.26 µs on a record before, and 1.25 after, which
is a leader's full cost. The rate was 220,000 and 161,000. The later build also had card payments and the new replication, and the machine was busy, so it is not known how much of that fall is the audit's.

## Wrong guesses

- I expected the audit's map of buffers to be most of the read-back. Most of it is waiting for memory, which an array does too.
- I took the time in adding an entry to a memtable for page faults. It went with the staged writes, so it was probably the miss in the index just before.
- I gave the table one short step to warm up. The nodes of `up` do not rehearse, and needed over 20 s of load.
