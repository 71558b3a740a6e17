# The peak on small machines

**The problem.** [The short path](short-path.md) had only been simulated. On 24 one-core machines it was worse than 0.5.0: payments had a p50 of 67 ms
and a p99 of 334. [Quicker commits](one-round-trip.md) made a leader write to its followers 550 to 870 times a second. Those writes came out of its
thousand, and its answers stood in line for the rest, for up to 600 ms.

All figures are from virtual machines with 4 GiB a core, 1 to 2 ms apart, whose traffic passes through tunnels on their own cores. Their hosts are shared,
and one sitting's tail can be twice the next one's. **Compare figures only within a column.** Times are p50; p99 of payments, in ms. Every run checked every
answer and final balance, and found no mismatch.

## Options

A trial build changed its settings every 6 s under one load of the mix, with a million accounts. A cell joins three to five steps, whose p99 often
differed by half. So it is mostly the medians and the CPU that tell rows apart.

| At 25,000 a second, first and second sitting | 24 machines | 32 | Leaders busy, of the 32 |
|---|---|---|---|
| As simulated | 67; 334 | 75; 493 | 75% |
| Questions to followers are not paced | 65; 305 | 75; 500 | 76% |
| That, and turns 2 ms apart | 54; 100 | 56; 108 | 66% |
| That, and 0.6 ms a write | 39; 100 | 42; 93 | 85% |
| That, and no answer is held | 40; 156 | 36; 89 | 86% |
| Second sitting: the last row, and replication takes no one's writes | 33; 92 | 30; 75 | 75% |
| That, and entries 4 ms apart | 34; 94 | 31; 70 | 65% |
| Those, and a gateway's calls leave together every 8 ms | 36; 119 | 30; 71 | 66% |
| Those, and replication lingers for 1.2 ms | 41; 171 | 42; 81 | 55% |
| Clients, gateways and leaders keep one beat of 10 ms | 35; 86 | 31; 73 | 50% |

Holding no answer made 1,600 packets of answers for 950 of calls, since reads and writes were answered apart. The third sitting started from
nearly the present design, and took out one part at a time.

| 24 machines | Payments | Leaders busy | A leader's packets out | Gateways busy |
|---|---|---|---|---|
| All parts | 43; 126 | 63% | 1,715 | 76% |
| A packet's answers do not wait for each other | 47; 170 | 67% | 2,190 | 81% |
| Frames are made at every turn, and wait for their link | 44; 145 | 65% | 1,692 | 77% |
| All links are served alike | 43; 170 | 62% | 1,698 | 76% |
| Writes leave one at a time | 43; 131 | 62% | 1,731 | 79% |
| Entries are not spaced | 41; 125 | 64% | 1,955 | 77% |

Only the first of those is clearly a gain by itself. Spacing entries saves packets, and saved a tenth of a core in the second sitting. Late frames and weighed
links are for many shards, where a gateway's own shard would otherwise wait 20 ms for each turn. We did not measure them apart there.

| Tried and left out | Outcome | Where it is |
|---|---|---|
| One beat | The least CPU, and no better tail. It needs clocks within a millisecond | [A patch](trials/small-machines/common-beat.patch) for 6a49b070, with the trial build |
| Slower packets on a machine that is over 60% busy | 34; 85 against 29; 66 on 24 machines, and 48; 127 against 43; 119 at 100,000 | Commit 9bde9112 |
| Rests between a flush's steps | Flushing nodes lost under half as much time to stalls, but a frame's p99 was 49 against 47 | [A patch](trials/small-machines/background-rests.patch) |
| Fewer packets from clients | 33; 70 against 29; 66 | |
| No grid | 48; 119 against 49; 153 with 20 shards, but a median of 77 against 62 with 50 | |
| Leaving a leader whose host takes its time | Replayed over the recorded loads, it halved the bad seconds, for a change of leader every two or three minutes on each shard | Not built |

## Choice

Only what goes through the grid is paced, and frames are made when their link's turn comes. The calls of one packet are answered in one, at half the price of a write.
A busy node takes calls in every 4 ms. Gateways sweep for their own reads, since an account's reads already meet there.

**Two tiers were not built, nor run again.** [Their prototype](trials/two-tiers/README.md) had 0.54 of 0.5.0's p99 on 96 machines, and 0.34 for merchants' reads. This has 0.47 and 0.25.
**Neither was the wide read.** With eight shards, merchants' reads are usually no slower than payments. They are with 50 shards, or one slow leader, so it remains the next step.

## Results

`tools/drills/machines.sh peak` ran on several sets of machines in one sitting, with the flash sale. Each set ran one release and then the other. The third figure is merchants' reads' p99.

| Machines | Accounts | 0.6.0 | 0.5.0 |
|---|---|---|---|
| 24 of one core | 60 million | 42; 128; 130 | 64; 226; 282 |
| Another 24 | 60 million | 44; 191; 348 | 61; 154; 193 |
| A third 24, with 0.5.0 first | 60 million | **68; 4,108; 15,204** | 61; 211; 228 |
| 96 of one core | 1 million | 39; 110; 102 | 87; 235; 410 |
| 12 of two cores | 60 million | 41; 94; 83 | |
| The same, with one loop | 60 million | 60; 518; 637 | |
| 6 of four cores | 60 million | 28; 66; 57 | |
| 3 of four cores | 60 million | 14; 42; 37 | |

**The goal of half of 0.5.0's p99 on 24 machines is missed.** In the third set one shard fell behind for 20 s during the sale, and clients resent a million calls. It ended at about
the time that the shard's leader found its machine slow and handed over. We did not find what slowed it. [A later sitting](a-slow-leader.md) ran these loads again, and slowed leaders on purpose.
On three machines, the sale's own payments had a p99 of 57.

Read from outside, over all the sets and their generators, the median machine was 55% busy and the busiest 100%. Each tail that we traced came from one or two leaders or gateways
whose machine was slow, or lost up to half of its time to its host, for ten seconds to a minute. Between the two runs, a bare UDP round trip at 3,000 packets a second beside 30% of other work
had a p99 of 15 ms on the median one-core machine, and of over 54 on a tenth of them. A payment makes five round trips, so 50 ms is out of these machines' reach.

A trial build of the same design carried 250,000 a second on 200 machines with 50 shards, at 65; 178; 252. The median machine was 61% busy from outside.

The last sitting ran 0d83b586 on 96 machines, once for each row. At 100,000 a second, the median machine was 40% busy from outside and the busiest 91%.

| Load | Outcome | Goal |
|---|---|---|
| `top`, 20 shards: 25,000 while cold, and then 50,000 twice | 61; 152, then 49; 107 and 43; 93 | |
| 75,000 and 100,000 | 45; 88 and 53; 170 | 100,000 within 100 ms: **missed** |
| `faults`: no shard has a majority for 30 s | Nothing lost or doubled. The four generators were clear 9, 9, 10 and 13 s after the heal. The last two had not touched their heaps | 10 s: met by three |
| Then ten nodes lose power, among them all of shard 0's | Nothing lost or doubled. Clear 14 to 15 s after they were started | 10 s: **missed** |
| `alone`, 32 shards, against 12 other machines | 1,025,000 a second against 224,000, which is 57% for each node | 70%: **missed** |

An earlier run of `faults` found [a bug in the client](bugs/callback-threads-starve-the-client.md), and took 23 s after the power loss, with 60 million accounts.

## On 1,000 machines

That many could not be had. [The largest cluster](largest-cluster.md) had 500.
We read the gossip, the census, the routes, the keys' leases and the client for costs that grow with the nodes. `init` writes the whole map for every node, which took 13 s and 178 MB for 1,000.
Every node reads four shards twice a second for its lease, which is 160 reads a second for each of 50 leaders, but would be 1,000 for each of eight.

## Wrong guesses

- The simulator counted no replication, so it could not show that replication would use up the writes.
- We expected a pace by the machine's load to help, although [it had not before](pacing.md). The busiest leader went from 91% to 75%, and calls waited in line for as long as they had in stalls.
- We took a median of 60 ms in a run's third minute for the pacing. It ended when the launcher had made its archive of classes, which fills a loaded one-core machine for about a minute.
- One sitting's generators wrote more than could be fetched, and we noticed too late. The rests between background steps are therefore judged by the nodes' own timings.

## Questions, in the order in which clusters were borrowed

1. On 24 and 32 one-core machines, where does a payment's time go, can a follower be its shard's gateway, and which waits of the pacing are needed?
2. Should a gateway's calls leave together, a leader space its entries, or all keep one beat? Do twelve two-core machines beat 24 with one?
3. What does each part of the new pacing gain on 24? Do 20 shards carry 100,000 a second, and is the grid or the direct way quicker there?
4. Does a pace that follows each machine's load, or resting between a flush's steps, end the stalls? Are 16 shards better than 20?
5. Does the script for 1,000 machines work on 96, and does that cluster come through the partition and the power losses?
6. Why do the generators freeze for seconds after the partition? 24 machines should show it.
7. Do 50 shards on 200 machines carry 250,000 a second, as the run on 1,000 needs? Does resting between background steps help 24 with 60 million accounts?
8. The peak against 0.5.0 on three sets of 24 and one of 96, and which larger machines reach 50 ms with the same 24 cores?
9. On 96, with the client mended: the faults again, the top rate, and payments alone against 12.
10. Does the launcher's archive of classes slow a loaded one-core node 90 s after its start, and does the idle scheduling class mend that? Two sets of three machines.
11. Does the whole script for 1,000 machines work on 96, in its exact order?
12. What do 1,000 machines do at the peak, at 250,000 a second, and through a partition and ten power losses? Clusters of over 500 were refused, so it is asked of 500.
13. What makes a shard fall behind on 24 machines with 60 million accounts? It happened on one set in three, so three sets keep their logs, metrics and threads' times. Beside them, which settings suit TigerBeetle best on three machines of one core and of four?
14. It did not happen again. On the same sets, does a leader that is slowed on purpose bring it back, and do the clients make it worse by leaving the gateways?
15. Does a client that leaves only when most gateways are behind keep the other shards quick? The same sets.
16. That rule still left the gateways. Does it help to count only the calls that a gateway has not reached? The same sets.
17. The peak on the same sets again, with 0.5.0 first, and the comparison with TigerBeetle.
18. What do 1,000 machines do with eight shards at the peak and through the faults, and then with fifty at 25,000 and 250,000 a second, now that clients use some of the gateways and idle nodes keep no lease? Clusters of over 500 were refused again, so this stays open.
19. Do 24 machines of two cores hold the peak within 50 ms, and clear the partition and ten power losses within 10 s?
