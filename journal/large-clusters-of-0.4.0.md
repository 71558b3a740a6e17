# Large clusters of 0.4.0

That release had a shard for every three nodes, and routed calls through a box of up to three dimensions.

Each row is one run with the default shards, on one-core virtual machines about 2 ms apart, with TLS off. Generators of two cores
shared their merchants: four ran the client, and 9 to 20 sent single requests. Every answer and final balance was checked. The
[mix](../docs/operating/performance.md#running-the-benchmark) ran at 25,000 a second for a minute, with a flash sale of 6,000 more in its second half,
after 90 s or more of load that was not measured. Latencies are in ms. Packets are all that nodes and callers sent, and the last column is the
median node's by its own kernel.

| Nodes | Load | p50 | p99 | Merchant reads' p99 | Packets a payment | Busy |
|---|---|---|---|---|---|---|
| 12 | The client | 47 | 292 (115 without one stalled generator) | 283 | 0.8 | 71% |
| 12 | The client, 60 million accounts | 55 | 177 | 154 | 0.8 | 68% |
| 24 | The client | 46 | 128 | 128 | 1.7 | 58% |
| 48 | The client | 61 | 158 | 209 | 2.8 | 55% |
| 96 | The client, whose generators were full | 91 | 507 (144-656 by generator) | 546 | 4.6 | 49% |
| 96 | Single requests | 131 | 622 (390 without one stalled generator) | 795 | 13 | 69% |
| 24 | Single requests at 10,000 for 30 s, no sale | 90 | 348 | 367 | 11 | 73% |
| 12 | The same | 377 | 2,640 | 4,096 | 10 | 94% |

On the same 96 machines, the median generator of single requests had a p99 of 2,228 ms with 0.3.0, and 224 ms with a bare prototype.

| Nodes | Payments a second, alone, in batches of 1,000, flat out for 25 s | Packets a payment |
|---|---|---|
| 12 | 274,000 | 0.03 |
| 24 | 462,000 | 0.06 |
| 48 | 658,000 | 0.08 |
| 96 | 948,000; 0.3.0 took 458,000, with full answers | 0.11 |

| On 96 nodes, at 25,000 a second through the client | Longest wait of a payment |
|---|---|
| One node loses power | 0.7 s |
| A zone is cut off; it returns 20 s later | 1.2 s; 0.6 s |
| All lose power, and start 3 s later | 98 s. Answers began 12-14 s after the start, and 13,365 requests were given up after a minute |

The first two rows are from a run that was stopped before its final balances were checked. In the last, retries filled the generators' cores.
