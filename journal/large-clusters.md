# All-to-all calls and wide reads

## Problem

A message between one-core virtual machines costs about 200 µs of CPU, and the ledger's work for a payment a few. So what
limits a large cluster is socket writes. Counted with real gateways and shards over a modelled network
(below), a payment costs six times the writes at 999 nodes that it
does at 12, close to the unbatched four. A read of a merchant that is on every shard costs two writes for each shard.

## Counts in simulation

At 31e294d, with 32 sweepers at 80 ms. Real gateways and shards over a modelled network, with one shard for every three nodes. A node writes at most once to
each peer in 5 ms. Replication is not counted. Payments have untagged keys and arrive at 2,000 a second on each node.
Reads arrive at 2,500 a second in all, for 64 merchants that are on every shard.

| Nodes | Writes for a payment: direct | through the grid | Writes for a read: direct | through the grid | with sweeps too |
|---|---|---|---|---|---|
| 3 | 0.13 | 0.13 | 0.33 | 0.33 | not used |
| 12 | 0.63 | 0.33 | 4.3 | 2.9 | not used |
| 48 | 1.96 | 0.97 | 26 | 23 | not used |
| 96 | 2.69 | 1.42 | 59 | 50 | not used |
| 333 | 3.53 | 2.52 | 194 | 164 | 40 |
| 999 | 3.83 | 3.70 | 653 | 583 | 111 |

```sh
./mvnw -Dquick -pl server -am test -Dtest=MessageCountTest -Dsurefire.failIfNoSpecifiedTests=false \
  -Dmessages.nodes=3,12,48,96,333,999
```

## Options for all-to-all calls

| option | result |
|---|---|
| Relay through a grid | Built and kept. About half the writes from 12 to 96 nodes, 29% fewer at 333, and 3% fewer at 999 |
| Pace writes: flush all links together, then rest 200 µs for each | Built (22fbe15) and removed, without a measurement of its own. Polling busy event loops at intervals arrived at the same time, gathers the same writes, and also saves wake-ups |
| Hold a link's calls while its last write is unanswered | Built and kept; see below |
| Hold calls in the gateway, so that frames are fuller | Built (20a8687) and removed. At 96 nodes, 416,000 payments/s without it and 406,000-470,000 with it, rising as the run warmed |
| Tagged keys | Kept. One call in place of two, but only if the caller chooses it |
| Forward from the claim's shard to the executing one | Not built. It turns four messages into three at best, and makes shards call each other |
| Clients that route to the key's leader | Not built. It saves two of the four, but thins the client's own batches and needs a special client |

The grid starts at 40 nodes, although the counts favour it at 12, because it doubles the hops and the counts do not price
that. At 999 nodes it is kept for another reason: a node has about 62 peers in place of 333.

## Options for wide reads

| option | result |
|---|---|
| Retire idle parts | Built and kept. A quiet merchant is read from its home alone. It does nothing for a busy one |
| The grid | 11-15% fewer writes from 48 nodes up |
| Share sweeps, on a few nodes | Built and kept. About a fifth of the writes at 333 nodes and a sixth at 999, for up to 80 ms of waiting |
| Push changed totals to a node that keeps the sums | Not built. A read must still prove that it has heard from every shard since it began, which is a sweep |

## Wrong guesses

- **The grid helps most where the cluster is largest.** It is the reverse. A relay saves a write only when several frames
  share a link within one interval. At 999 nodes each link carries about one frame an interval, even at 2,000 payments a
  second for each node, and the extra hop takes back what is saved.
- **Any node can share a sweep among its own reads.** At 1,000 nodes each takes 2.5 merchant reads a second, so there is
  nothing to share. Reads have to be sent to a few nodes first.
- **A sweeper can read the homes too.** Homes answer at different times, so the reads of parts would not share frames
  unless all waited for the slowest home, and one dead shard would block every account. The asker reads the home and sends
  the list of shards.
- **Followers and leaders have much the same load.** On one core a leader was full while its followers were half idle. Yet a
  shard for each node, which evens that out, was worse: 89,000-119,000 payments/s against 144,000-201,000 at 24 nodes, since
  each shard thins every batch. `init` now makes one for every three nodes.
- **Thin frames are what limits 96 nodes.** Fuller frames gained nothing. Packets, and the slowest leader, do.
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
| **Hold for half of the link's usual answer time** | | | 380-439 |

Polling delays every hop, the log's too, so a payment waits about twenty intervals. A hold ends as soon as the answer comes.
Its limit follows the answer time, so that it vanishes on an idle cluster. On 12 nodes with the mix at 3,000/s, the median
was 32-38 ms with holding and 52 ms without.

## What failed

**The first run on 960 nodes collapsed at 12,000 payments/s** (19782b7), to about 800. Each node had over 1,500 outgoing
connections where the grid needs some 60, every core was full, and leaders kept changing. Three fallbacks fed each other:

| When | A node | Now |
|---|---|---|
| A sweeper was 600 ms late | Swept all 320 shards itself | Asks a deputy, then gives up. A review then found that both could be removed nodes, so there are now two deputies, picked among the active nodes; that has only a unit test. There are half as many sweepers, and they sweep less often |
| A frame was 100 ms late | Asked two more nodes who leads | Waits 600 ms among many shards |
| A relay was slow | Called every receiver directly | Bypasses at most two relays in five for silence |

We changed all three at once, so we do not know which mattered most. The cluster then held 18,000/s, and collapsed in the same
way at 25,000. We did not find what feeds that collapse. Likely: links that time out still shun their relays, a refused call
costs as many packets as a served one, and admission looks at one node, which at 26 payments a second sees nothing wrong.
A rehearsal on 96 nodes at the same rate for each node had shown none of this.

**First answers were marked as replays**, 290 of about 45 million on 96 cold nodes. A bypassed relay's copy of a frame came late
and executed. The receiver now refuses a copy that has been replaced, and no later run had one.

**Every leader was in one zone**, because each cell's first node led. New shards now rotate through the zones.

Two starts of the large cluster found no leader for shard 0. In the second, one of its machines was unresponsive, and a new
cluster needs every founder. In the first we had reused a configuration while its old nodes still ran, and did not look further.
