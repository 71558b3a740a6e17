# What a node's memory grows with

## Problem

One long run of 0.4.0 saw a process grow from 0.9 to 2.1 GB over 11 million payments, and nobody had traced it. Nor was there a list of what grows, and how far.

## Where the growth came from

The run itself was not kept, so this is from runs like it. A node that is sized for 4 GiB has 1 GB of heap, and lets its stores take 2.1 GB.

| Part | Growth | Ends |
|---|---|---|
| The heap, which is touched as it is first used | Up to 1 GB | Within two minutes of load |
| Write buffers and caches | 0.1 to 0.3 GB | Within minutes |
| Resident accounts, with a part for each shard that has posted to them | 0.12 GB for a million customers, and about as much again on 48 shards | With the number of accounts |
| [Resident refunds and disputes](bugs/refunds-stay-in-memory.md) | 8 B a payment of the standard mix | Fixed: at 64 MB |
| Filters and indexes | 3.5 B a payment at this size | With the retention |
| [Padding that nothing counted](bugs/stores-hold-twice-their-memory.md) | Up to as much again as the buffers and accounts, slowly | Fixed |

## Half an hour of full load

A lone node with the default settings for 4 GiB took the standard mix flat out in batches of 100, with a million customers, beside `chaos crowd` with 3,000 callers. It was told of 4 GiB, but nothing held it to that. Each row is one run, on a machine whose load was
50 to 160 on 32 cores. No node exited, and no answer was wrong.

| Build | Cores, shards | Payments | Resident MB after 5, 10, 20 and 30 minutes | Live heap at the end, MB | Accounts and indexes, first and last, MB |
|---|---|---|---|---|---|
| Before the fixes | 1, 16 | 8.5 million | 1,998; 2,090; 2,190; 2,452 | 271 | 124; 287 |
| Before the fixes | 2, 1 | 15.1 million | 1,799; 1,788; 1,851; 1,934 | 168 | 119; 282 |
| After | 1, 1 | 20.2 million | 1,508; 1,565; 1,629; 1,715 | 182 | 124; 337 |
| After | 2, 16 | 24.0 million | 2,045; 2,113; 2,229; 2,401 | 361 | 134; 477, at 26 minutes |

The heap levels off: on one core, no full collection left over 435 MB. **The process does not quite.** After the fixes it grew by 12 to 18 B a payment, which is about what the gauges of resident tables and indexes grew by. Those count towards the stores' limit,
which no run came near. Most of that was the refunds and disputes, as the next runs showed.

## With replication

Three nodes took the same load, with native memory tracking on, and their mappings and gauges read each minute. The machine's load was 45 to 160, and the nodes' cores were shared with the load and with a second cluster.
The figures are one node's, and the other two ended within 55 MB of it. No node exited, and no answer was wrong.

| Refunds and disputes | Cores; shards that a node leads | Payments | Resident MB after 5, 10, 20 and 30 minutes | Resident tables, MB | Filters and indexes, MB |
|---|---|---|---|---|---|
| Stay in memory | 1; 1 | 14.9 million | 1,744; 1,700; 1,694; 1,806 | 159; 182; 193; 247 | 22 to 59 |
| Stay in memory | 3, shared by the nodes; 16 | 3.8 million | 2,094; 2,167; 2,152; 2,309 | 180; 192; 210; 241 | 3 to 19 |
| Are limited | 3, shared by the nodes; 1 | 23.4 million | 1,598; 1,612; 1,688; 1,707 | 155; 121; 121; 122 | 19 to 91 |
| Are limited | 1; 16 | 8.5 million | 2,097; 2,242; 2,287; 2,350 | 206; 234; 282; 264 | 12 to 45 |

- **With one shard each, memory levels off, but for the filters and indexes.** Those grow by about 4 B a payment until keys expire, and are counted. The JVM's code, classes, threads and collector stayed at about 145 MB, and its direct buffers at 87 MB.
- **With sixteen it nearly does.** The last ten minutes added 16 to 63 MB on the three nodes. The refunds left memory only in the 24th minute, and the merchants probably still gained parts on the 48 shards.
- Each replica takes roughly 8 MB beyond its gauges, which fits its partly used chunks and its log's buffer. That does not grow with time, but a node with very many replicas and full stores has little to spare.
- The first two runs had the lowest priority for most of their time, and were starved: 82,482 and 1,416 requests had no final answer within a minute. In the last, 66 had none. So final balances were checked only in the third.
- The last run had `checkpoint_log_mb` at 12, since the default logs of 144 replicas outgrew the disk that it was given after 12 minutes. By then the default had reached 2,395 MB.
- The third run's rate rose to 17,400 payments a second just after its refunds left memory, and fell to about 9,400 from the 18th minute. That fall was not traced.

So the growth from 0.9 to 2.1 GB fits a heap that is touched as it is first used, the padding, the buffers, and about 12 B for each payment.

## On the default settings

Four more runs took the same load for half an hour, with no setting changed but the witness's directory. The machine's load was 45 to 135, and a node got about nine tenths of a core. The two-core nodes shared their pair of cores with each other.
No node exited, and no answer was wrong. The heap has a fixed 1,024 MB, which G1 gives back and takes again, so the table also has the memory outside it.

| Nodes; cores; shards that each leads | Payments | Resident MB after 5, 10, 20 and 30 minutes | Outside the heap | Resident tables and indexes at the end, MB | Longest wait of a write; of a read |
|---|---|---|---|---|---|
| 1; 1; 1 | 16.2 million | 1,496; 1,534; 1,542; 1,543 | 472; 510; 518; 519 | 113 and 50 | 11 s; 50 s |
| 1; 2; 1 | 15.0 million | 1,366; 1,393; 1,440; 1,533 | 464; 509; 572; 563 | 113 and 46 | 10 s; 15 s |
| 1; 2; 16 | 8.6 million | 1,659; 1,711; 1,882; 1,929 | 715; 761; 858; 905 | 182 and 41 | 10 s; 47 s |
| 3; 1; 16 | 6.6 million | 2,004; 2,040; 2,199; 2,222 | 980; 1,016; 1,175; 1,198 | 305 and 35 | 21 s; over a minute |

- A first try of the last run reached 2,662 MB in 16 minutes, because [small tables took huge pages](bugs/small-tables-take-huge-pages.md). All but the first row have that fix.
- **With one shard, memory levels off.** Filters and indexes still add 3 B a payment until keys expire, which the other parts' swings hide.
- **With sixteen, it slows but is not flat after half an hour.** The last ten minutes added 47 MB on the lone node, and 23, 67 and 57 MB on the three. On those, the gauges of resident tables and indexes rose by 55 MB meanwhile. Both count towards the stores' limit, which no run came near.
- The live heap levels off. With 48 replicas, full collections left 310 to 365 MB in the first seven minutes, and 380 to 496 MB from the eleventh on. By class histograms, the growth was byte arrays and the logs' indexes.
- On one core, such a collection came about once a minute and took 0.3 to 0.9 s. That is longer than the election timeout, so the leaders of 48 shards changed often.

**The requests with no final answer were reads that got 429 at every try.** The last run had 609 of 4.6 million, so its final balances were not checked. A full thread serves payments first, and the greedy readers took about two thirds of what was left for reads.
Two in three of the load's own reads were refused, where none was before the greedy ones came. So a read's wait had the tail of repeated chances: one in ten took 13 s, one in a hundred 28 s, and one in a thousand 45 s. Giving the greedy readers a key of their own,
as in all but the first row, did not change that share, probably because a key's deep pipelines have a turn beside its other connections. This is [the documented overload](../docs/operating/running.md#overload), and was left.

A real node also kept its limits on connections. With room for 300, it closed the oldest of 900 silent ones and the idlest of 500 with a key, and served each newcomer. It closed a silent caller or a dripping head after 10 s, a dripping body after 30 s,
and an idle connection after five minutes, also one that sent empty lines.

## Bounds

A share is of the heap. "Each loop" and "each replica" multiply, so replicas are [limited by the heap](bugs/shards-outgrow-heap.md), and loops by the cores.

| On the heap | Grows with | Bound |
|---|---|---|
| Requests that have not started, and answers that have not left | Callers | An eighth, and 16,384 connections |
| Requests under way | Callers, loops | 2 MiB for each lane of each loop, or for writes what it finished in 300 ms |
| Frames that wait for a shard | Requests, shards | 32 MB for each route of a gateway. On a leader 32 MB of writes, 8 MB of reads and 32 MB of replies. The senders' admission binds first |
| Messages to peers, and calls that await an answer | Peers | 128 MB and 65,536 calls for each loop |
| Latest log entries and payments | Replicas | An eighth, shared |
| The logs' indexes | Entries, replicas | About an eighth, shared. [It had no such bound](bugs/log-indexes-fill-heap.md). A log that is kept for a peer's copy, or by a replica that has stopped applying, can pass it |
| Blocks that were read ahead | Cold reads | A sixteenth, shared, but at least 1 MB for each replica |
| The audit's notes | Writes | A sixth |
| A replica's own tables and buffers | Replicas | 1 to 4 MB each |
| Debtors | Debts | 2,000 names for each replica, and then a bit for each slot |
| A gateway's retries and its memory of open accounts | Requests, loops | Tables of a fixed size, about 1 MB for each loop |
| Gaps in the age of keys | Faults of clocks | 32 for each replica |
| Cuts, verifications, findings, health checkers, events that wait to be healed | Operators, faults | 256, 16, 25 of a kind, 256 and 20,000 |
| Totals, API keys, the cluster's map | Currencies, keys, nodes | What operators create |
| Leaps and lags of ledger time | Full stops, and steps of a majority's clocks of over a second | Those of the last 366 days, at about 200 B each on each replica. [It had no bound](bugs/leaps-kept-for-ever.md) |

The last grows with faults, and not with load. Ten leaps a day come to under 1 MB for a replica.

| Outside the heap | Grows with | Bound |
|---|---|---|
| Filters and indexes, resident tables, write buffers, caches and views | Keys, accounts, writes | Together seven tenths of what the heap leaves. At that limit [requests get 429](../docs/operating/sizing.md#memory) |
| Resident refunds and disputes | Their history | A sixteenth of `store_memory_mb`, within the row above |
| The unused ends of chunks | Replicas, tables | 64 KB for each part of a table of under 4 MB, and 2 MB for a larger one. No gauge counts them |
| Spare chunks | Writes | An eighth of `store_memory_mb` |
| A log's buffer for one write | Replicas | One and a half times its largest write: 1.6 MB each in a run with 256 shards |
| Sockets' buffers | Connections, peers | Counted with the callers' eighth and the peers' 128 MB |
| The JVM's code, classes and threads | Nothing, once warm | About 0.15 GB |

## The limits in 0.6.0

The stores keep their data outside the Java heap, and together take at most seven tenths of what the heap leaves of the machine or container.
On 4 GiB with the default heap that is 2.1 GB.

| memory, in order of priority | limit | at the limit | gauge, `payledger_replica_…` |
|---|---|---|---|
| Resident tables, above all the accounts | Four times `store_memory_mb`. They leave up to a quarter to the filters of keys | The node logs a warning, and reads a large table from disk until its next start. | `resident_bytes` |
| Filters and indexes | What those leave, less an eighth of `store_memory_mb`, and at most `index_memory_mb` | The oldest indexes are **paged**: read 4 KB at a time, through one cache. Old keys are [sealed](../docs/internals/storage.md#keys). | `index_bytes`, `paged_bytes` |
| Recent writes, caches and views | What both leave, and at most `store_memory_mb` (default: the heap's size, or half of the stores' memory if that is less) | A replica applies no more entries until its flushes catch up, but still replicates and votes. The oldest view may be taken back from its reader. | `buffer_bytes` |

Each table can pass a limit by 2 MB and one entry's writes. Up to an eighth of `store_memory_mb` more is kept for reuse.

Of the heap, the latest log entries, the logs' indexes and callers each have an eighth, the audit's notes a sixth, and the cache of pages a 32nd.
Each replica also needs 4 to 8 MB, so allow 1 GB of heap for every hundred. With under 4 MB for each, a new node does not start, `status` names a running one, and growth and drains are refused.

Refunds and disputes pile up for ever, so they are resident only within a sixteenth of `store_memory_mb`.
