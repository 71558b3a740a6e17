# 132 small machines

**The problem.** When 132 one-core machines lost power under 0.8.0, the backlog had not cleared after three minutes, and 518,000 requests were given up. [The collapse](the-collapse.md), [the bulkheads](bulkheads.md) and
[starting](starting-and-returning.md) have the causes and the fixes. This page has the one run that followed them, at c81cd817.

The machines had one core and 4 GiB each, in three zones, with 32 shards, TLS and an archive in SeaweedFS. Two generators offered 25,000 payments a second of the mix through the Java client, with a million customers.
A bare round trip took 1.5 ms and an fsync 0.3, and the hosts took 4 to 8%. **Every answer and final balance was right,** over 13 million measured payments. Each fault ran once. **0.8.0's figures are from another sitting,
whose hosts took more,** so only the large differences count.

| | 0.8.0 | Now | Goal |
|---|---|---|---|
| No fault, with the flash sale: p50; p99 | 79; 327 ms | 57; 153 | At most 1.5 times [those of 24](calm-tail.md#results): met |
| All lose power: the first answer | 22 s | 11 s | 10: missed |
| The backlog is clear | Not in 187 s | 55 s, and some waits of 2 s until 60 | 40: missed |
| Requests given up after 60 s | 518,000 | 277, all of them merchants' reads | None: missed |
| A zone returns | Waits of 4.4 s, for 33 s | The worst second's p99 was 2.0 s, and most were 0.3 to 0.9 for 45 s | Twice the usual p99: missed |
| 32 shards grow to 40 | 7 slots a second | 47. All was settled after 70 s | 70: missed |
| A slot's pause | 190 to 320 ms | 385 at the median, and 834 at most. A fifth were over 500 | None over 500: missed |

## Where the recovery's time goes

| After the restart | The limit | Half | 90% | The last |
|---|---|---|---|---|
| A replica has opened its files | 1 s, for a JVM | 7.5 s | 11.8 | 18.2 |
| A shard has a leader | 1.3 s | 10.4 s | 13.0 | 25.6 |
| A node listens | The same | 13.6 s | 19.5 | 26.8 |

From 12 to 45 s, the median machine was 87% busy. The node's loop had 27% of the core, **the compilers 28%,** the rest of the node 12%, the tunnels 17%, and the host 8%. The cluster served less than was offered until about 25 s, and
about one and a half times as much after that. So the backlog no longer sustains itself, but it waits for cold code. Merchants' reads are cleared last, since each needs the slowest shard, and that is why a few ran out of time.

## Twenty-four machines with 60 million accounts

They lost power at the same rate, with eight shards and no TLS or archive. Nothing was given up, and every answer and final balance was right. **The goals of 8 and 30 s are missed.** 0.8.0 did not run beside them.

| | 0.8.0, in earlier sittings | ed8a6434 | c81cd817 |
|---|---|---|---|
| The first answer, s | 17 | 12 | 11 |
| As much is served as is offered, s | | 42 | 46 |
| The backlog is clear, s | 78 to 105 | 80 | 91 |

So the earlier answer has not shortened the backlog. For its first half minute the cluster serves under half of what is offered, since rows come from disk, and the loop shares its core with the loading and the compilers.
In the first of those runs the loop had 27% of the core, the compilers 18 to 33%, and the loading and the log's writers 9 to 19%. Late in the second, the generator counted no answer in five seconds out of nine, and twice the usual in the others. We did not find out why.

## The cost of a payment

Calm, the machines were 41% busy, which is 2,150 µs for each payment. Half a minute after the load they were still 16% busy, with 380 packets a second each, and our sampler's few points. So two fifths of that cost is there with no load.
The node had 8.6 of those 16 points, and its loop 4.7. Most of the rest is [a cost for each loaded shard](fixed-costs.md), whose entries keep their pace however little they hold. Eight shards carry this load for about a third as much.

The lead changed 58 times in the calm minute, and nodes failed their health check 321 times in the whole run. The rules for stalling machines still follow noise, and we did not measure what that costs.

## What stands in the way

- **Java's compilers need about 20 s of the one core,** and [giving them less](a-pool-on-small-nodes.md#the-compiler) leaves the code slow for longer. A cache of compiled code would end that.
- Before the first answer, a node replays its log with cold code. Checkpoints twice as often would halve that, for twice the flushes.
- A returning gateway node gets all its callers at once, and a cold follower may be asked to confirm an answer. We take these for the rest of a zone's return, but did not trace it.
