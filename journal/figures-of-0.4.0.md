# The figures of 0.4.0

These were published with 0.4.0. Other entries compare [0.5.0 with it](cost-of-0.5.0.md), and name [the commits that were measured](measured-commits.md).

## On one machine

On one 32-core machine that also runs the load, three nodes take about 100,000 payments a second of the [standard mix](../docs/operating/performance.md#running-the-benchmark)
as single requests, with p99 near 50 ms. **These figures are provisional.** They are the range of five runs with slightly different
settings of the collector and the loops, and they were not alternated with 0.3.0. They predate a change that made the audit dearer.

| load | p50, ms | p99, ms | CPU of all nodes for a payment, µs | goal |
|---|---|---|---|---|
| Mix, 100,000 | 9.5-21 | 33-60 | 153-166 | 150,000 within 50 ms: **missed** |
| Mix, 130,000, which one run did not keep up with | 24-357 | 89-1,012 | 128-134 | |
| Mix, 25,000, with no flash sale (one run) | 4.8 | 12 | 479 | 2 and 5 ms: **missed** |
| Mix through the Java client, 150,000 (two runs) | 10-13 | 25-67 | 71-86 | 400,000: **missed** |
| Payments alone, batched, flat out: 494,000 (one run) | 87 | 299 | 21 | 1,500,000 at 12 µs: **missed** |

The machine had 32 AMD EPYC cores, one disk and JDK 25, and ran nothing else. Each run had a new cluster from `payledger up`, with three
nodes, three shards, fsync and the audit. Steps lasted 4 to 6 s, with 200,000 customers and 5,000 merchants. Two runs with other collector
settings had a p99 of 48 and 108 ms at 100,000, and one with ZGC fell behind.

Nearly half of the nodes' CPU for single requests is the kernel's, and the generator pays as much again. Batches are limited by the three shards' loops.
[The journal](many-cores.md) has each run and the profile. In an earlier sitting, 0.3.0 had a p99 of 81-181 ms at 100,000, and in
[another](figures-of-0.3.0.md) PostgreSQL 15 with two standbys took 23,600-24,200 payments a second, without HTTP, notifications or reads.

The generator takes about 90 µs of CPU for a payment of the mix at 70,000/s, and 3 µs for a batched one with `--minimal`. It opens up to 12,288
connections, so allow it that many open files or lower `--connections`.

## On separate machines

These are virtual machines with AMD EPYC cores and 4 GiB for each core, about 2 ms apart, in January 2027. The load came from other
machines. Fsync and the audit were on, and TLS was off. Their hosts are shared, so one set of machines can be a third faster than another.

### Against TigerBeetle

With the defaults, three one-core machines take 1.8 to 2.1 times TigerBeetle's payments, and three four-core machines 3.3 times.
**The goals of twice on one core, and five times on four, are missed:** only one set of machines in three reached twice. At 25,000 a
second, payledger's p99 on one core is a third to a half of TigerBeetle's, where the goal is a third.

| three machines | | payledger | TigerBeetle 0.17.8 | 0.3.0 | bare prototype |
|---|---|---|---|---|---|
| One core each | payments a second | 100,100 / 109,700 / 95,300 | 46,700 / 60,900 / 53,800 | 12,600 / 14,300 / 25,400 | 117,600 / 146,100 / 163,700 |
| | p50 at 25,000 a second, ms | 15 / 21 / 14 | 60 / 35 / 36 | | |
| | p99 there, ms | 70 / 94 / 56 | 175 / 166 / 170 | | |
| Four cores each | payments a second | 230,200, or 242,700 with three shards | 70,300 | 181,200 | |
| | p50, p99 at 25,000 a second, ms | 10, 16, or 25, 38 with three shards | | | |

Each figure is one run, and slashes separate three sets of machines. Every set ran its contenders within a quarter of an hour, in an order
that was rotated, with a million customers. This release ran `bench --payments-alone --batch 1000 --minimal` with random keys, for 120 s
flat out and then for 20 s at 25,000. Every answer and final balance was right. Flat out, single batches waited up to 5.5 s, probably for flushes that
had fallen behind, which [0.5.0 prevents](bugs/batches-stall-for-seconds.md).

TigerBeetle took two million payments with time-ordered ids, which suit it best. 0.3.0 ran for 30 s, and the prototype for 20 s, both with
full answers. Most of those two's runs ended before the final check of balances. The prototype has no store, audit or recovery, and shows what the machines allow.

### The standard mix

Three one-core machines take the standard mix at 25,000 payments a second through the Java client, with p50 38 ms and p99 143 ms. As single requests,
another such set was full at 5,000, since there every request is a packet. Each is one run of 22 s with 200,000 customers.
