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
