# One round trip for a step

## The problem

A trace of 0.5.0 put a replicated step at 3.7 ms, where a program in C needed 0.54 ms to make a write durable on two of three logs. The leader committed an entry, applied it, and only
then asked a follower to [confirm it](replica-digests.md), which learned of the commit from that same packet. So a step took two round trips, and the replicas applied each entry one after the other.
A read took two as well: a quorum round, and then its own poll. With replicas 80 ms apart, a payment's median was six round trips.

## Options

These figures came from a prototype, on 12 busy cores. Each is a ratio to the unchanged product, for single requests and through the client.

| Change | Median, three shards | Median, one shard | Rate through the client, one shard |
|---|---|---|---|
| No confirmation, as a bound | 0.78; 0.77 | 0.80; 0.76 | 1.32 |
| A. Followers commit early and push their digests | 0.78; 0.87 | 0.82; 0.81 | 1.21 |
| B. Sending and writing before applying | 0.99; 0.85 | 0.89; 0.75 | 1.32 |
| C. The confirmation is a read's only round | 1.05; 0.90 | 1.05; 0.90 | 0.99 |
| All three | 0.87; 0.92 | 0.75; 0.64 | 1.40 |
| Two entries in flight | 1.18; 0.92 | 0.95; 0.87 | 0.95 |
| B, proposing before applying too | 1.10; 0.95 | -; 0.64 | 1.06 |

We built all three, but A and C differently, since the prototype's were unsafe.

- **The question travels with the entry, and nothing is pushed.** A pushed opinion would have needed its own checks of releases, copies and lineages. A question that names a log index and leaves early has those already.
- **The leader decides who may commit early,** by the one quorum rule, and says how far it has synced only to such a follower. The follower adds that it is sure, and that the entry is of this term.
- **A read's quorum round runs beside its poll, in the same packet.** Putting the term and trust in an opinion would have written the quorum rule a second time, with its roster and its bench.
- **A round of reads has a place in the log.** Once followers commit, one is often ahead of its leader, and a hot account would then always differ. So the question is sent before any later entry is logged, and
  both answer there, on a view if they need the disk. That replaced the leader's own fetching of rows, and the lull in which it used to read again.
- **An early packet is sent only before 150 µs or more of applying,** since a packet costs more than a small entry.
- **Far followers get 16 entries in a round trip.** The distance is the least time in which a follower has ever answered. A recent time would rise with the load, and send more packets just when they cost most.

## The model

We added the bench to the early commits of the prototype's [exhaustive model](benching.md). A follower tells its client at once there, which is more than ours does.

| Run | Outcome |
|---|---|
| A benched follower commits; a benched leader lets one | A payment is lost, in 18 and 21 steps |
| An unsure follower commits in place of a voter that is away | Lost in 11 |
| The leader has not synced | Lost in 9 |
| A read waits only for the leader's commit; an unsure follower proves the lead | A stale read, in 11 and 14 |
| The rules as built, with reads and the parallel write: 3 terms and 5 entries, also from a voter away, and 2 and 6 | No harm in 107, 112 and 83 million states |
| Without those two: 3 terms and 7 entries, 4 and 6, any number of old disks, and a replacement | No harm in 18 to 129 million states each |

`EarlyCommitTest` has the stories. Taking out the follower's check, or the leader's, also fails `AdversaryTest` within 400 seeds.

## Results

In the simulation, with replicas 80 ms apart and a write and a read of the same account every 3 ms, each takes 1.0 to 1.15 round trips at the leader (`RoundTripsTest`). A payment has one or two steps, and a
round trip more for each whose leader is another node than the one that was called. [Real processes](life-of-a-payment.md#replicas-80-ms-apart) bear that out.

The mix ran through the client on three shards, on the benchmark machine, alternating with the commit before. **Its host took 5 to 14 of the 32 cores, and less with each run,** which favours the later of each pair.

| Pair | Cores' seconds taken by the host, before and after | Median at 25,000/s, ms | Payments a second, of 150,000 offered |
|---|---|---|---|
| 1 | 900; 782 | 124; 47 | 41,000; 77,000 |
| 2 | 538; 425 | 22; 19 | 85,000; 116,000 |
| 3 | 449; 274 | 29; 13 | 93,000; 148,000 |

The fairest comparison is the second run of the new code with the third of the old, which lost about as much: 1.25 times the rate, and a median of 19 ms for 29. The new code's rates average over the switches below.

Each part was then switched off for a second at a time in a warm cluster, six times over, at 8,000/s on four shared cores. Cells are the median in ms, and the nodes' CPU for a payment in µs.

| | One shard | Three shards |
|---|---|---|
| As built | 3.6; 228 | 14.5; 312 |
| Without early commits | 3.4; 218 | 17.2; 316 |
| Without sending and writing first | 4.0; 213 | 12.6; 294 |
| Asking both followers about each entry | 3.4; 241 | 15.8; 309 |
| **With a spare follower** | **3.0; 208** | **12.6; 303** |

**On one machine, neither early commits nor sending first showed a gain by itself** that is larger than the noise. What early commits certainly save is a round trip, which costs little there. Reads in one round had no switch.
A spare follower had the lowest median in both columns, and a lower one than as built in all three runs on the benchmark machine, as it had in the prototype on three shards. So every leader now has one, and not only those with two cores.
Since the question goes to one follower anyway, a second that answers at once no longer gives a second chance.

## What is left

At 6,000/s on three shards, replication is about a quarter of a node's CPU: sockets 9%, the log 6%, the witness 2%, and the reflection that writes a message's added fields 2%. An entry still takes four packets.
A follower that stalls holds the reads that it was asked for 25 ms. For an entry, the spare is asked as soon as it has overtaken that follower. Five replicas still take two round trips.
