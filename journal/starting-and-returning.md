# Starting and returning on one core

## Problem

After all machines lost power, 0.8.0's first answer took 17 s on 24 one-core machines with 60 million accounts, and 22 s on 132 with TLS and a bucket. The goals were 8 and 10 s.
A zone's return caused 33 s of waits of 4 s, and a returning leader's hand-back a p99 of 750 ms. Overloaded nodes held [needless elections](false-alarms.md).

Unless it says otherwise, a figure here is from three one-core nodes on a 32-core machine with a load average of 20 to 30. Such figures are leads, and like runs differed by a third.

## Results

**The goals for a loss of power are missed, and the benchmark machine established no gain.** There, 9f6a1574 and the same commit with these changes ran side by side, three times, with the cores swapped in each round.
Six clusters and their generators had all 32 cores, so the nodes at 25,000 payments a second were nearly full before any fault. The check that passes over a loading node was not in that build. Every answer and final balance was right.

| Three one-core nodes | Before | After |
|---|---|---|
| `power-loss`, 7.5 million accounts at 4,000 a second: first answer, s | 9.2 / 9.9 / 11.1 | 8.9 / 10.1 / 8.4 |
| Clear, s | 21 / 17 / 20 | 21 / 23 / 21 |
| `node-returns` at 25,000 a second: healthy after, s | 27 / 26 / 31 | 34 / 33 / 34 |
| The worst second's p99 after that, ms | 208 / 487 / 331 | 294 / 233 / 331 |
| Flat out for 60 s with 144,000 outstanding: changes of leader, with hand-backs | 8 / 2 / 5 | 4 / 2 / 0 |
| Thousands of payments a second | 55 / 49 / 47 | 60 / 49 / 50 |

All those ranges overlap, except that a node is healthy later. The backlog may clear a little later too. The changes stay on this other evidence:

- How much a replica must replay depends on when it is killed. From copies of one killed cluster, on the busy machine and with no load, the first answer took 11.4 / 11.5 / 11.2 s before and 7.4 / 8.2 / 8.3 after, in turn.
  Replicas opened after 7.9 to 9.5 s before, and 2.4 to 2.9 after. That time no longer grows with the accounts.
- At 10,000 payments a second, where the usual p99 was 20 ms, the hand-back's worst second had 626 ms before and 42 after. That is one run each, on the busy machine.
- One run on 24 separate machines had its first answer after 12 s, against 17 in an earlier sitting.

## Where a start's seconds go

These are seconds of one core until the first answer, after a loss of power. Each column is one profile or one reading of the threads, of a node with its archive of classes.

| | 7.5 million accounts, before | Now | TLS and a bucket, 100,000 accounts, before |
|---|---|---|---|
| The main thread: logging, settings, sockets | 0.8 | 0.8 | 0.7 |
| Reading the TLS key, and making its contexts | | | 0.75, and now 0.25 |
| The bucket's client, and its first requests | | | 0.5 |
| Workers: the log's check, loading tables, reading rows | 4.1 | 1.3 | 0.7 |
| Low-priority work, now with the accounts | 0.2 | 0.6 | 0.2 |
| The loop, mostly replaying | 2.4 | 1.7 | 1.6 |
| The two compilers | 3.3 | 2.5 | 2.9 |
| First answer | 10.9 | 7.0 | 8.4 |

No timer matters. The second that a candidate waits before it asks other nodes passes during its replay. A warm page cache changed nothing either, so the core is the limit.

## Accounts load in the background

A large table is now read from its runs at first, as if it did not fit in memory, while a worker fills its memtable.

| Option | Outcome |
|---|---|
| A memtable that is resident from the start, and filled on the loop | Not built. It has one writer, so the loop would do seconds of inserts, and an idle shard would never finish |
| The worker follows the frozen memtables | Not built. They would count against the writer's backlog until it had read them |
| **The worker follows the flushed runs, and the writer adds the last few thousand rows** | Chosen. No reader sees the table until it is whole, so views and checkpoints needed no change |
| Loading the largest run without merging | Not built. By the profile it would spare a tenth of the load |

Its priority matters more than we expected. Each row is one run at 4,000 payments a second.

| The worker's priority | First answer, s | Clear, s |
|---|---|---|
| The store waits for it, as before | 10.9 | 17 |
| Low throughout | 8.4, 9.2 | 21, 27 |
| The loop's throughout | 8.5 | 17 |
| The loop's after 5 s | 11.4 | 18 |

A shard that reads its accounts from runs served about 9,000 payments a second in the backlog, against 19,000. From copies of one killed cluster, the first answer took 6.8 and 7.2 s at low priority, and 6.9 and 10.0 at the loop's.
**So the priority is low during the replay, and the loop's after it.** The work is only moved, so the backlog clears no sooner.

On 24 separate machines, one run then had its first answer after 12 s, against 17, and was clear after 80 s, against 78 to 105. In it, a leader that had its accounts handed its shard back to a node that was still loading. A node now says that it is starting, and is passed over.

## An election connected to every node

A candidate whose voters are all unsure [asks every node](../docs/internals/replication.md#coming-back) whether its shard was forced. It asked each directly. So after a loss of power it made two TLS handshakes with each, since a node that is dialled dials back. They ran on a cold loop, with a limit of 2.5 s.

It now asks through the relays, and directly only where that fails. On 132 simulated nodes, the pairs that connect for these questions fell from 4,091 to 6. Gossip still connects 924. The simulation has no TLS, so the gain in time is not measured here.
A machine that is silent now costs a large cluster's election up to 3 s more. Clusters of up to 18 nodes ask as before.

Two more changes were not measured by themselves. A cold node opens no links for shortcuts, and a dial no longer waits for a low-priority thread to resolve its address.

## TLS

Netty reads a key with Bouncy Castle if that is on the class path, as it is for `init`. Its jars are signed, so they are verified at each start, and their classes cannot be archived. Netty also stretched an empty password four times, for key stores that never leave memory.
The JDK now reads the key, and the main thread's work for TLS fell from 153 samples of 5 ms to 50.

**Our first try gained nothing.** Netty's class for the accepting end loads a test key of its own as it is initialized, again with Bouncy Castle. That end's context is now made with the JDK's classes.

## A node returns

| Cause | Change |
|---|---|
| A node that had caught up for 5 s skipped its rehearsal. Catching up runs no code of a leader or for callers | It rehearses for its full 10 s. It is healthy that much later |
| A node rehearsed only if one that shares its shards took payments. Where gateway nodes hold no replica, none does, and a gateway node shares no shard | It also asks four gateway nodes. One of those that serve must have run for 30 s, so that a late node in a restart of all does not stay away |
| A relay carried calls as soon as its port was open | Warm nodes that found it unreachable go on avoiding it, until its answer to a ping says that it is warm. Earlier releases ignore that byte |
| A node could be handed its shard during its rehearsal | It is not, until it listens |

Had cold nodes avoided each other too, a restart of all would have sent every call directly, with a handshake for each pair. The changes for relays and gateway nodes need a large cluster, and only simulated tests cover them.

## Heartbeats in a long turn

A trial build sampled each turn of over 90 ms, with 144,000 payments outstanding. There was no one long task. A turn of up to 200 ms was half a dozen tasks of 10 to 60 ms each, and heartbeats leave only at its end.
A follower in such a turn also counted it as silence, while heartbeats lay unread in its socket.

| Option | Outcome |
|---|---|
| A thread and a connection for heartbeats | Not built. It would keep a leader whose loop is stuck, unless it watched the loop |
| **The loop sends them between a turn's tasks, every 50 ms** | Chosen. A loop that is stopped or stuck sends none |
| **A follower counts silence only up to its last read of its sockets** | Chosen. A busy follower notices a failure up to one turn later |

Followers missed a live leader about 13 times in 35 s before, and never afterwards (one run each). The benchmark machine still had a few changes of leader, whose cause we did not find. A leader that was stopped for 600 ms in every 1,200 was replaced after 0.2 s. That case had sunk [the earlier fix](false-alarms.md#why-it-was-removed).
One task of 200 ms still causes an election, and reading a flood's sockets once took 142 ms.

## Hand-overs

A hand-back is now logged. A node with no replica compares its stalls with those of the nodes that it pings, so it can fail its health check.

When one shard's syncs slowed on all nodes at once, each node compared its own writes with its neighbours' old figures, and the other shards' leads went round every 100 ms. A node now asks anew first. One run then had three such hand-overs. No test covers that.
The rule for stalls is unchanged: simulated, its needless hand-overs do not show in the p99.

## What stands in the way

**The replay.** On those 24 machines a replica opened after 5.5 to 6.5 s, and two of shard 0's three then replayed for 9 and 12 s. An answer needs two. The loop had 29% of the core meanwhile, the compilers 27%, the node's other threads 23%, and the network's tunnels and the host 20%.
A checkpoint comes after 250 ms of warm applying, which a cold node takes 20 to 40 times as long to repeat, and not five times. Halving that would double the flushes of every node at all times, so we left it.

**The backlog is bound by the core.** The accounts were loaded after 35 to 40 s there, and the compilers still took a fifth of the core.

## Wrong guesses

- That serving early would also clear the backlog early. At low priority it cleared later.
- That a replay from runs waits for the disk.
- That two stalls of a minute after a restart were the new store's. They were [the client's](bugs/client-spins-after-an-outage.md).
