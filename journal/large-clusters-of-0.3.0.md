# Large clusters in 0.3.0

These were the measured figures of 0.3.0 and its relays, as its manual gave them. [The grid](grid.md) has since replaced the relays.

## Measured on separate machines

These are from January 2027, on virtual AMD EPYC machines with 4 GiB a core, about 1 ms apart unless stated. Each is **one run**.
Traffic passes through tunnels on the nodes' own cores, and with the kernel took 25-65% of a busy one-core node's time. Machines
differ in speed by up to a factor of two, and **the same machines slowed by more than that within an hour**. The generator's CPU for a
payment shows this, so compare only figures from one table.

Settings are the defaults, with fsync and audit on and TLS off. Keys are untagged. `payledger bench` ran on machines of its own and
checked every answer, and every final balance unless stated. Where several generators share a cluster, none checks the fee and dispute
totals. "From outside" is the hosts' reading over all machines held, idle ones included.

### The standard mix on 1,000 one-core machines

900 are nodes, with 300 shards in three zones. The other 100 are generators, each with 10,000 customers, 400 merchants and nine nodes to
call. They send single requests, in steps of 30-40 s. Latencies are the median generator's, with the range over all 100 in brackets.

| At 981f081 | Payment p50 ms | Payment p99 ms; goal 50 | Merchant read p99 ms; goal 250 |
|---|---|---|---|
| 25,000 a second, in the second minute of load | 18 | **Missed:** 55 (51-189) | **Missed:** 434 (325-526) |
| 25,000, in the next three steps after one at 50,000 | 15 | 31 (29-84) | **Missed:** 339 (285-442) |
| | 15 | 31 (29-53) | 239 (205-310) |
| | 14 | 30 (28-47) | 222 (197-249) |
| 50,000, cold; then warm | 24; 17 | 94; 55 | 3,190; not recorded |
| 75,000 | 25 | 85 (75-280) | not recorded; the longest wait was 5.8 s |
| 100,000 | 47 | 187 (138-716) | not recorded; the longest wait was 28 s |

At 25,000 the median machine used 52% of its core and the busiest 94%, from outside. By their own count, leaders used 47%, the other
nodes 34% and generators 19%. The generators are thus a tenth of the machines and about a twentieth of the CPU. Final balances of the
steps from the warm 50,000 on are unchecked, because the last one [brought down three nodes](large-clusters.md#the-sweepers-ran-out-of-memory).

After the fix for that, at 9628ccb, the same cluster ran again. It had [ten sweepers, not today's five](large-clusters.md#how-many-sweepers),
and was retiring the parts of the earlier runs. Five sweepers with the fix have not run at this size.

| At 9628ccb | Payment p50 ms | Payment p99 ms | Merchant read p99 ms |
|---|---|---|---|
| 25,000, three steps | 16-18 | 54, 42, 47 | 549, 592, 223 |
| 100,000 | 103 | 328 | 2,163 |
| 150,000, of which 148,600 were acknowledged in time; generators at 95% | 218 | 650 | 21,357, after many 429s |
| 25,000, straight afterwards | 17 | 49 | 305 |

In the second step one leader stalled for 5 s, for a reason that we did not find. There was no election at 100,000 or 150,000. **Merchant
reads reach their limit first**, between 50,000 and 100,000 payments a second.

| Faults at 25,000 a second (981f081) | Goal | Measured |
|---|---|---|
| Ten nodes lose power and restart, among them all three of one shard | Nothing lost or doubled | Met. That shard was back 24 s after its nodes started. Meanwhile other payments' p99 was about 0.1 s, and wide reads waited |
| Then 30 whole shards are cut off, for about 38 s | The backlog clears within 60 s | Met: in about 10 s. The longest wait was 48 s. Meanwhile the other two thirds of payments had a p99 of up to 0.5 s |

### The standard mix on 12 one-core nodes

The goal is 25,000 a second with the flash sale and 60 million accounts, at p99 within 50 ms. It is met only for batching clients on the
faster machines, and there not quite for the flash sale's merchant. One 8-core generator ran `bench --customers 59960000 --batch 1000 --linger 10 --pipeline 256 --threads 2` at 44fb362, in
steps of 40 s after one at 10,000. The linger counts as latency.

| Load | p50 ms | p99 ms |
|---|---|---|
| 25,000 a second, two steps | 23, 22 | 44, 42 |
| The same, with 6,000 more to one merchant for the second half | 22 | 44; **54 for that merchant** |
| Single requests, to 100,000 further accounts, for 15 s: 1,000 a second | 8 | 22 |
| 2,500; 5,000 | 15; 22 | **111; 72** |
| 7,500; 10,000 | 29; 42 | **97; 168** |

From outside, the median machine used 34% of its CPU during the flash sale and the busiest 82%. The generator used under one core of its eight. The
accounts opened at 370,000 a second.

**On slow machines it is missed by far.** The same command at 8681f1a met machines 3 ms apart, which opened the accounts at half that rate
and kept their leaders' cores full (92-99% from outside):

| Load | p50 ms | p99 ms |
|---|---|---|
| 10,000 a second, straight after the accounts were opened | 1,407 | **11,018** |
| 25,000, two steps | 176, 140 | **821, 742** |
| With the flash sale | 107 | **480**; 525 for that merchant |

Raise the load on new one-core nodes over a minute or so. On those machines a sudden 15,000 a second made some requests wait for 30-45 s.

### Batched payments, flat out

`bench --payments-alone --batch 1000 --flat-out`, with a million customers and 40,000 merchants for each cluster. The same 96 one-core
machines were divided into clusters of each size in turn, at 8bcca9f, with 16 one-core generators. Those kept 5,000 payments in flight
for each node, timed 40 s after 75 s, and took 3-5 µs for a payment. One generator's final check of 12 nodes was cut short.

| Clusters | Shards each | Payments a second, each | For each node |
|---|---|---|---|
| 8 of 12 nodes | 4 | 123,000-208,000 | 14,700 |
| 4 of 24 | 8 | 221,000-300,000 | 10,400 |
| 2 of 48 | 16 | 465,000-476,000 | 9,800 |
| 1 of 96 | 32 | 832,000 | 8,700 |

**Missed:** at 96 nodes each does 59% of its rate at 12, against a goal of 70%. A batch waits for its slowest shard. From outside, the busiest
nodes were at 100%, and the median machine at 68% in clusters of 12 and 79% in one of 96.

**Met:** a million a second on at most 200 cores. At a76485a, 24 nodes of eight cores with 24 shards took 1,694,000, at p99 258-308 ms.
That run had 3 million customers and three 8-core generators at 4-5 µs a payment, and timed 60 s after 40 s. Its nodes reported 56-74% of
their CPU in use; from outside, the busiest was at 72% as the run ended.

### Losing a zone, and growing

| | Goal | Measured |
|---|---|---|
| 12 one-core nodes in three zones, batched mix at 31,000 a second; one zone is cut off for 20 s, twice in each run | Service within 2 s | Met, for clients of the other zones. The longest waits were 0.69 and 0.83 s with zones 2 ms apart (8bcca9f), and 1.84 and 1.29 s on the slow machines (8681f1a) |
| The zone comes back, on the slow machines | | While it caught up, payments waited up to **3.9** and 1.7 s |
| From 3 to 12 one-core nodes and 3 to 12 shards, batched mix at 2,000 a second, from a 2-core generator (44fb362) | No wrong answer | Met. Growing took 78 s, all of it under load |
| | No wait over 1 s | Met: 0.24 s |
| | Throughput rises | Met: payments alone and flat out, from 80,000 a second to 173,000, with the busiest nodes at 100% from outside |

Growth was measured with 280,000 accounts. [Moves of slots](../docs/operating/growing.md#adding-shards) pause for longer in a much larger ledger.
