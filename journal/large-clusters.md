# Large clusters

## Problem

A message between one-core virtual machines costs about 200 µs of CPU, and the ledger's work for a payment a few. So what
limits a large cluster is socket writes. Counted with real gateways and shards over a modelled network
(below), a payment costs six times the writes at 999 nodes that it
does at 12, close to the unbatched four. A read of a merchant that is on every shard costs two writes for each shard;
[wide reads](wide-reads.md) has the options for that.

## Counts in simulation

At 2501a6f. Real gateways and shards over a modelled network, with one shard for every three nodes. A node writes at most once to
each peer in 5 ms. Replication is not counted. Payments have untagged keys and arrive at 2,000 a second on each node.
Reads arrive at 2,500 a second in all, for 64 merchants that are on every shard. The first sweeps (31e294d) took 40 writes for a read at
333 nodes, and 111 at 999.

| Nodes | Writes for a payment: direct | through relays | Writes for a read: direct | through relays | with sweeps too |
|---|---|---|---|---|---|
| 3 | 0.13 | not used | 0.33 | not used | not used |
| 12 | 0.63 | 0.33, when forced on | 4.3 | 2.9, likewise | not used |
| 48 | 1.96 | 0.98 | 26 | 22 | not used |
| 96 | 2.69 | 1.42 | 59 | 48 | 6.5 |
| 333 | 3.53 | 2.55 | 215 | 181 | 14 |
| 999 | 3.83 | 3.75 | 660 | 593 | 32 |

```sh
./mvnw -Dquick -pl server -am test -Dtest=MessageCountTest -Dsurefire.failIfNoSpecifiedTests=false \
  -Dmessages.nodes=3,12,48,96,333,999
```

## Options for all-to-all calls

| option | result |
|---|---|
| Relay through a grid | Built and kept. About half the writes from 12 to 96 nodes, 28% fewer at 333, and 2% fewer at 999. See [who relays](#who-relays) |
| Pace writes: flush all links together, then rest 200 µs for each | Built (22fbe15) and removed, without a measurement of its own. Polling busy event loops at intervals arrived at the same time, gathers the same writes, and also saves wake-ups |
| Hold a link's calls while its last write is unanswered | Built and kept; see below |
| Hold calls in the gateway, so that frames are fuller | Built (20a8687) and removed. At 96 nodes, 416,000 payments/s without it and 406,000-470,000 with it, rising as the run warmed |
| Tagged keys | Kept. One call in place of two, but only if the caller chooses it |
| Forward from the claim's shard to the executing one | Not built. It turns four messages into three at best, and makes shards call each other |
| Clients that route to the key's leader | Not built. It saves two of the four, but thins the client's own batches and needs a special client |

The grid starts at 40 nodes, although the counts favour it at 12, because it doubles the hops and the counts do not price
that. At 999 nodes it is kept for another reason: a node has about 62 peers in place of 333.

## Who relays

In 0.2.0 every node was a relay, and a sender that found its relay slow called the leaders itself. That
[collapsed](#what-failed) at 25,000 payments/s on 960 nodes. f84a701 changed three things at once:

| | 0.2.0 | Since |
|---|---|---|
| Relays and sweepers | Any node, so leaders too, which run out of time first | Nodes that lead nothing |
| A silent relay | Was bypassed, which opened a link to each leader | Is probed, and then passed over for one of three others. With none left the request fails |
| Finding a leader | Every sender searched | Only the shard's relays do, about 24 of 900 |

900 nodes then acknowledged 148,000 payments/s, and had about 350 connections each at 25,000, the tunnels' included. We had not found
the cause before we removed it, and those machines were faster, so the old cause is inferred and not shown.

On 96 nodes, within one running cluster:

| | Standard mix at 2,660/s: p50, p99 ms | Batched, flat out |
|---|---|---|
| **Relays, in a square** | 22-24, 45-50 | 440,000-470,000 |
| No relays | 17, 45 | 742,000 against 1,290,000, on faster machines and with longer holds |
| Half as many columns; three times as many | no better | 435,000; 410,000 |

Relays forced on 12 and 24 nodes gave between 3% less and 10% more, which is within the noise.

## How many sweepers

With five sweepers for 300 shards, one slow machine among them set the p99 of merchant reads. So we tried ten (4eda256; removed in 2501a6f)
on the same 900 nodes. [The figures](large-clusters-of-0.3.0.md#the-standard-mix-on-1000-one-core-machines) are the two tables there. At 25,000
payments/s merchant reads were no quicker, and payments' p99 rose from 30-31 ms to 42-54. Leaders sent 13% more packets and used 55% of their
core, not 47%. The second run was less warm and was also retiring parts, so not all of that is the sweepers'. Ten did better for reads at
100,000/s, but payments are the main job.

## Why 96 nodes do not reach 70%

Against 12 nodes, a leader's CPU for a payment rises from about 18 µs to 28, which is most of the loss. Also the median leader is 75% busy where it
was 80%, because the slowest of 32 holds the rest back. A set of 12 is itself at the mercy of its slowest: eight sets at the same time took 123,000 to 208,000/s.
Relays, holds and [fewer packets to followers](fewer-packets.md) took the ratio from 51% to 59%, though the first figure compared
different machines. Next we would merge frames in the relay, and move leadership within a cell to its fastest node.

## Wrong guesses

- **The grid helps most where the cluster is largest.** It is the reverse. A relay saves a write only when several frames
  share a link within one interval. At 999 nodes each link carries about one frame an interval, even at 2,000 payments a
  second for each node, and the extra hop takes back what is saved.
- **Followers and leaders have much the same load.** On one core a leader was full while its followers were half idle. Yet a
  shard for each node, which evens that out, was worse: 89,000-119,000 payments/s against 144,000-201,000 at 24 nodes, since
  each shard thins every batch. `init` now makes one for every three nodes.
- **Thin frames are what limits 96 nodes.** Fuller frames gained nothing. Packets, and the slowest leader, do.
- **Twelve small nodes missed their goal because of the server.** 0.2.0 had a p99 of 1,032 ms at 19,000/s. But the generator sent each
  read to the next node in turn, so a "batched" run was 17,500 single packets a second. With reads leaving beside their batch (44fb362), 0.2.0
  itself had 105, 48 and 40 ms in three steps at 25,000/s, with half a million customers. The gain is the client's and the machines'.
  A linger of 5, 10 and 20 ms gave a p99 of 45, 36 and 50. The server's changes do count on slow machines. There two sets of 12 ran
  both versions, in opposite orders, with 200,000 customers: the last step's p99 was 371 and 411 ms with 0.2.0, and 127 and 149 with 8681f1a.
  The first of those runs lost its final check of balances.
- **A machine keeps its speed.** 96 of them took 1,200,000 payments/s, then 830,000, and 40 minutes after the first about 500,000, while the generator's CPU for a payment rose
  from 2.4 µs to 5.5. In that last state 0.2.0 and 8bcca9f could not be told apart. Only changes within one running cluster are comparable.
- **Falling back is safe.** Each fallback was harmless for one failed node and ruinous for a slow cluster; see below.

## Holding, on separate machines

Gathering starts at 8,000 events a second, and a one-core machine's network had filled its core before that. We changed
settings every 12 s in running clusters. Each cell is one such interval, in thousands of batched payments a second.

| | 24 nodes | 48 nodes | 96 nodes |
|---|---|---|---|
| No waiting | 145-155 | 233-268 | 255-262 |
| The same, with the grid switched the other way (on at 24, off at 48) | 145 | 191 | |
| Poll every 8 ms, and rest the log for 10 | 181 | 309 | 370 |
| Poll every 20 ms, and rest the log for 30 | 144 | 242 | |
| Hold calls for up to 10 ms; 30 ms; 60 ms | | | 337; 392; 449 |
| Hold for up to 30 ms, without the grid | | | 231 |
| Hold for half of the link's usual answer time | | | 380-439 |

Polling delays every hop, the log's too, so a payment waits about twenty intervals. A hold ends as soon as the answer comes.
Its limit follows the answer time, so that it vanishes on an idle cluster. On 12 nodes with the mix at 3,000/s, the median
was 32-38 ms with holding and 52 ms without.

With the later relays we tried again on 96 nodes, in intervals of 15 s and in two sittings:

| | Slower machines | Faster machines |
|---|---|---|
| Calls for half of the answer time, replies for a quarter | 440-470 | 1,138-1,228 |
| **Calls for all of it, replies for half** (8bcca9f) | 520-575 | 1,228-1,268 |
| Replies for all of it too | 510 | |
| And up to 256 KB, not 32; and for up to 200 ms, not 60 | | 1,232; 1,300 |
| Poll at four times the interval; and rest the log as much longer | | 1,325; 1,001 |

It made no difference to 12, 24 or 48 nodes, or to the p99 of the mix at 2,660/s (15 ms either way). The limit stays at 60 ms, since a probe of
a relay is held too, and a relay is given up after 400.

## What failed

**The first run on 960 nodes collapsed at 12,000 payments/s** (19782b7), to about 800. Each node had over 1,500 outgoing
connections where the grid needs some 60, every core was full, and leaders kept changing. Three fallbacks fed each other:

| When | A node | In 0.2.0 |
|---|---|---|
| A sweeper was 600 ms late | Swept all 320 shards itself | Asks a deputy, then gives up. A review then found that both could be removed nodes, so there are now two deputies, picked among the active nodes; that has only a unit test. There are half as many sweepers, and they sweep less often |
| A frame was 100 ms late | Asked two more nodes who leads | Waits 600 ms among many shards |
| A relay was slow | Called every receiver directly | Bypasses at most two relays in five for silence |

We changed all three at once, so we do not know which mattered most. The cluster then held 18,000/s, and collapsed in the same
way at 25,000. It fell to 300 payments/s until the clients stopped; at 18,000 its p99 was 321-356 ms. Limiting the fallbacks was not
enough, and [removing them](#who-relays) was.
A rehearsal on 96 nodes at the same rate for each node had shown none of this.

**First answers were marked as replays**, 290 of about 45 million on 96 cold nodes. A bypassed relay's copy of a frame came late
and executed. The receiver now refuses a copy that has been replaced, and no later run had one.

**Every leader was in one zone**, because each cell's first node led. New shards now rotate through the zones.

Two starts of the large cluster found no leader for shard 0. In the second, one of its machines was unresponsive, and a new
cluster needs every founder. In the first we had reused a configuration while its old nodes still ran, and did not look further.

**Leadership returned too early.** When a cut-off zone came back, payments waited 2.5 s, longer than during the cut: see [restarting](restarting.md).
That did not end the wait on slow machines, where sending the zone what it had missed still held payments up for 3.9 s. We have not
tried pacing that.

### The sweepers ran out of memory

At 150,000 payments/s on 900 nodes (981f081) the payments went through, but merchant reads stayed unanswered a minute after the load had
ended. A sweeper took every read, answered it after its caller had given up, and so got it again. One ran out of heap, and then both of its
deputies did. They stood at the same place in the other two zones, so they were two replicas of one shard, which stopped.

A sweeper now refuses what it could not answer in about half a second (0e04579), and its deputies are in different cells (9628ccb). The same
load then left no node down, and the backlog of reads cleared in under 10 s. Each asker's queue had been bounded all along, but 900
bounded askers are no bound for the node that they ask.
