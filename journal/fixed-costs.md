# What a node costs before any payment

## The problem

The peak cost about 3,000 µs of CPU a payment on 132 one-core machines with 32 shards, TLS and an archive, and [550](where-the-time-goes.md) on 24 with eight shards and neither. One sample after the load showed the 132 still 37% busy.
We suspected work that each node does anyway, and that grows with the cluster.

**The large fixed cost belongs to a shard that has any load, and not to a node.** The sample with no load is not explained.

## Method

[`fixed.py`](trials/pool/fixed.py) starts nodes that each see one core, with TLS and an archive in SeaweedFS, and loads them through the Java client. [The trial build](trials/pool/switches.patch) of 9f6a1574 paces loopback as it would a network.
[`threads.py`](trials/pool/threads.py) prints any running node's CPU by kind of thread. Every answer and final balance was right.

Each figure is from one run, in which **all nodes shared four cores of a busy machine.** So they show only large effects, and they lack what a packet costs a machine outside the process.
A run of 132 nodes on the benchmark machine kept its 32 cores full, met our time limit, and lost its output.

## With no load

Cells are percent of a core, for the average node.

| Nodes and shards | The node | Its loop | Compilers | Workers | The audit |
|---|---|---|---|---|---|
| 6 and 2 | 4.4 | 3.2 | 0.7 | 0.3 | 0.1 |
| 15 and 4 | 5.1 | 3.4 | 1.2 | 0.3 | 0.1 |
| 42 and 14 | 5.7 | 3.5 | 1.5 | 0.5 | 0.1 |

The loop wakes about 115 times a second at every size. The busiest of the 42 had 9%. Among 15 nodes, these were the loop's largest parts: measuring its own stalls 17%, all chores with gossip 14%, reading and handling packets 10%, polling 10%, writing packets 9%, and replicas' ticks 7%.

## With a load

Six nodes had two shards. The 132 machines had 780 payments a second for each shard, as in the fourth row.

| Payments a second | The node | Its loop | Urgent workers | Compilers | Background | µs a payment |
|---|---|---|---|---|---|---|
| 0 | 3.8 | 2.6 | 0.2 | 0.6 | 0.1 | |
| 100 | 17 | 11 | 3.7 | 1.2 | 0.5 | 10,000 |
| 400 | 30 | 20 | 7.5 | 1.4 | 1.0 | 4,600 |
| 1,560 | 28 | 19 | 5.2 | 2.4 | 1.5 | 1,100 |
| 6,000 | 41 | 26 | 5.6 | 6.2 | 2.7 | 410 |

The four cores were short from 1,560 a second on, which spaces the entries. A second step at 6,000 had only 28%, with a median of 214 ms.

A leader makes its next entry, and its next round of reads, as soon as the last has ended. So from about 200 payments a second a shard makes nearly all the packets and fsyncs that it ever will, and takes about a core, summed over its three nodes.
More load only fills the entries. That fits the two clusters: 3,000 µs on 132 machines and 550 on 24 are both 57% of each machine, at 25,000 a second.

At 1,560 a second, applying entries was 17% of the loop, and TLS 5%. The archive's and the audit's threads had under 1% of a core.

## Choice

The largest single part of an idle loop was reading how long it had waited for a core, which opened a file of `/proc` each time. The file now stays open, for one descriptor a loop and one more.
That part fell from 12% of the loop among 15 nodes, and 8% among 42, to 2.4% among nine. It is a few thousandths of a core, and no rate or latency was timed for it.

Nothing else that an idle node does is worth a change. Reading the configuration each second takes 0.1% of a core.

## What stands in the way

Only fewer shards, or entries that are further apart, lower a large cluster's CPU for a payment. The second is paid for in latency: [turns 1 ms apart](a-pool-on-small-nodes.md#options) took two fifths off a pool's rate.

## Wrong guesses

- We expected gossip, the janitors or the archive to grow with the cluster. Seven times the nodes and shards added a tenth to an idle loop.
- We expected TLS in cold Java code to be much of the cost.
