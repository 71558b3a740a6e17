# All-to-all calls and wide reads

## Problem

A message between one-core virtual machines costs about 200 µs of CPU, and the ledger's work for a payment a few. So what
limits a large cluster is socket writes. Counted with real gateways and shards over a modelled network
([the table](../docs/scaling.md#socket-writes-in-simulation)), a payment costs six times the writes at 999 nodes that it
does at 12, close to the unbatched four. A read of a merchant that is on every shard costs two writes for each shard.

## Options for all-to-all calls

| option | result |
|---|---|
| Relay through a grid | Built and kept. About half the writes from 12 to 96 nodes, 29% fewer at 333, and 3% fewer at 999 |
| Pace writes: flush all links together, then rest 200 µs for each | Built (22fbe15) and removed, without a measurement of its own. Polling busy event loops at intervals arrived at the same time, gathers the same writes, and also saves wake-ups |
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
| Share sweeps, on 32 nodes | Built and kept. About a fifth of the writes at 333 nodes and a sixth at 999, for up to 80 ms of waiting |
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

## What failed

The runs on 12 to 1,000 separate machines did not happen, because no machines could be had when the code was ready. A run
of 48 processes on one machine, which was several times overloaded by other work, ended with every balance right. It did
mark 2 first answers of about 75,000 as replays. The likely cause is a bypassed relay's copy of a frame that arrives late and
executes; [the promises](../docs/promises.md#keys) allow that, and the load generator's stricter check does not.
