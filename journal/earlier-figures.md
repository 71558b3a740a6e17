# Figures from before the release of 0.6.0

These were measured on earlier releases or on the way to 0.6.0, and have no entry of their own. [Another entry](measured-commits.md) names the commits.

## Behaviour under faults

Three nodes with default settings, and the clients, on one 32-core AMD EPYC machine. Each figure is from a single run, unless it says otherwise.

| Goal | Measured | Commit and command |
|---|---|---|
| Offered five times its capacity through the client, a cluster serves 90% of it, and ends every call within 3 s | 96-116%, within 1.8 s, and all was normal after 2 s | `tools/drills/hardship.sh client-flood`: three one-core nodes, three runs |
| The same with 70%, for callers that never back off | **Missed.** It served 69-75%, but of 500,000 requests a second it took only 86-92%, and waits reached 3.8 s | `hardship.sh flood`, likewise |
| The backlog of a 30 s partition at 25,000/s clears in 15 s | **Missed.** 35 and 40 s | `hardship.sh partition`, two runs |
| After all nodes are killed at that rate, answers begin in 5 s and the backlog clears in 20 s | **Missed.** 14-17 s and 45-65 s | `hardship.sh all-killed`, three runs. This row and the last had less inlining than the default |
| Bulk reads add at most 20% to the payments' p99 | **Missed.** An export of entries added about 15%, one of balances 25-35%, and backups 30-45%. The p99 without them varied as much, from 16 to 28 ms | One run with several paces near the present ones: three one-core nodes on one machine, and the mix through the client at 10,000/s |
| The standard mix goes on beside 5,000 greedy or stalled connections | All 3,000 payments/s were served with every answer right, and no node exited. The p50 was 35 ms and the p99 174 ms | One run of `bench --rate 3000 --customers 50000`, with `chaos crowd` beside 50 of its 60 s: three nodes with 2 GB heaps on a busy machine |

[Replication](../docs/internals/replication.md#failover) says how soon a failed leader is given up. The journal takes apart [the flood](admission.md#five-times-capacity) and
[the restart](power-loss.md).

The `retry-storm` fault is made in the clients: for 30 s a third of their writes are never sent, a third have their reply dropped, and a
third are delivered at the heal, racing their retries. At most 512 requests are in flight from each client thread to
each node.

## What operating it costs

The goal is that nothing here but TLS slows the main job by more than 5%. Backups miss it when they run without a pause on
the ledger's own machine.

| Beside the standard mix, flat out | Payments a second | Against nothing, by medians | Server CPU a payment |
|---|---|---|---|
| Nothing | 85,800-96,200 | | 162-184 µs |
| A console's requests and a scrape, on each node every second | 83,600-94,400 | +1% | 167-191 µs |
| Full backups, one after another, on the same machine and disk | 73,300-83,500 | -6% (-3% to -17% by run) | 184-199 µs |
| TLS, for clients and between nodes | 62,300-77,200 | -14% (-10% to -29% by run) | 215-246 µs |

These are three runs of `tools/drills/overhead.sh` on an earlier release, with the rows in three orders, on a quiet 32-core AMD EPYC
machine. Each row is 10 s on a new cluster, after 20 s of load. The load generator shares the machine, so its own TLS counts.

What cannot be turned off was found in a CPU profile of three nodes under the mix (11,800 samples of an earlier release): checking API keys
takes 0.1% of their time, metrics 0.9%, and logging under 0.1%.

## The audit

Three nodes of one core each, with three shards and 200,000 customers, took batched payments flat out, at 72,000 to 88,000 a second. By `payledger_audit_cpu_seconds_total` and `payledger_audit_records_total`, over 25 s
of each of three runs, the continuous audit cost a node **0.24 to 0.31 µs for a record**, which is about 2% of its core. Its lag was at most 2.5 s when it was read.
That figure leaves out reading the accounts back, which only a leader does. On one busy machine with a million customers, that raised a leader's cost from about 0.7 to 1.2 µs for a record.

`tools/drills/audit.sh ACCOUNTS` measures the lag, snapshots and `verify` under the standard mix. An early release took 41 s to verify 64 million records. That was not measured again for 0.6.0, which also compares rows, reads files and samples nothing.

## The archive

| | |
|---|---|
| Space | 83 B of log a payment under the standard mix, and the checkpoints' files |
| The main job | 1% more server CPU at 150,000 payments a second, which is within the runs' spread, as was the p99. [The journal](archive.md#compressing-the-log) has each run |
| Killing every node under the mix | The restore lacked the last 3.0 s, and `restorable_until` was never over 4.5 s behind, in one run of `tools/drills/archive.sh 2000 8` on a busy machine. At 150,000 a second it was 2.2-2.9 s behind at the end of four runs |

## Growing

`tools/drills/small-growth.sh` grows from 3 to 12 nodes and shards, with 280,000 accounts and the batched mix at 2,000 payments/s. With the nine new nodes sharing three cores of a busy machine, the longest wait was 308-378 ms
and growing took 111-136 s, in three runs with an earlier release. [The journal](large-clusters-of-0.3.0.md#losing-a-zone-and-growing) has figures for separate machines.

Slots move a few at a time, and their requests wait meanwhile. A move carries about 800 accounts, or up to 4,000 if that takes under 100 ms. It carries at least one slot, so beyond about
13 million accounts the pause grows. With 60 million on one-core machines, a move paused its slot for about 0.2 s, and three moved each second. Shard 0's leader logs each pause.

## Idling and restarting

In an idle cluster of twelve one-core nodes, a follower used 4% of a core and sent about 50 packets a second, and a leader 6% and 100 (one run of 30 s with an earlier release). Nearly all of those stay within a cell.

Behind HAProxy 2.6 with default checks and no retries, restarting three nodes in turn at 1,000 payments/s failed no request, in one run each in HTTP and TCP mode.

## Installing and backing up

One shard of 3 GB took 15 s to back up and 6 s to restore.

The steps for installing, then [a backup and a restore](../docs/operating/backup.md) onto new machines, were followed on an earlier release with TLS on separate machines
that had no systemd. The old key replayed through the Java client, and `verify` was clean.

## Reconciling

Ten million rows that all name their payment by key, the slower way, take **95 s** against ten million payments; the goal is
120 s. Three runs with an earlier release took 94.6 to 95.4 s with a 256 MB heap, against one node with six shards, on a quiet 32-core
machine. Each reported 334 rows as missing, the number left out, and nothing else.

## The simulated processor

`payledger processor drill` starts a cluster and makes one million payments against the processor's default mischief:
20% duplicates, 20% reordering, 5% lost requests, 5% lost replies and 1% never pushed. A tenth of the charges race their
payment, and accounts are emptied to cause shortfalls. Midway it kills the node that heals, and restarts it. Meanwhile
it checks that no look-up goes back. Then it compares every payment and balance with what the processor's event list
implies, by code that the ledger does not share.

Each row is one run of an earlier release on a busy 32-core machine, so its speed is a floor. None found a wrong payment or balance, or a look-up
that went back.

| Options | Cores | Payments/s | Events | Never pushed | Early facts |
|---|---|---|---|---|---|
| none | 3 | 8,700 | 1,358,919 | 13,632 | 24 |
| `--seed 2 --batch 100 --outage 10 --outage-every 20` | 3 | 7,300 | 1,357,125 | 13,572 | 2,140 |
| `--seed 7 --batch 200 --payments 8100000 --rate 40000 --nodes 1 --shards 6 --down 0` | shared | 39,900 | 11,004,359 | 110,338 | 509,345 |

With `--batch 100 --fates standard --payments 1500000`, a cluster of an earlier release took 25,000 payments/s for 60 s. Sampled
every 5 s, healing was at most 3 s behind its schedule, also across the kill. That one run was stopped before its final
comparison. On a saturated machine, at 22,000 payments/s, healing levelled off 20 to 26 s behind.

Alone, against a receiver that only answers 200, the processor took 25,000 charges/s for 60 s with the default
mischief. It sent 42,000 single notifications/s, on 0.9 cores and a 256 MB heap, and its backlog stayed level.

## Streams from Node and HAProxy

**A client of your own.** [`stream.mjs`](../examples/stream.mjs) is a short model for one. It keeps one stream to each node, with nothing but Node's own `http`. Its
caller makes one call for each payment. If a node answers nothing for 250 ms, its calls go to another too. Flat out, one
process made 85,000 payments a second for 25 µs of the nodes' CPU each, against 9,500 for 210 µs as single requests.

**HAProxy.** A processor sends each webhook as a request of its own. [`haproxy.cfg`](../examples/haproxy/haproxy.cfg) and
its [script](../examples/haproxy/stream.lua) take those, and pass them on as lines of three streams for each of HAProxy's
threads. Debian's `haproxy` package has all that it needs. Signatures are still checked by the nodes. A body over 7,000
bytes, or with more than ASCII, is passed on by itself. A webhook that gets no answer within 4 s is answered with 503,
and its sender sends it again.

| 10,000 webhooks a second | CPU for each: nodes | proxy | median wait |
|---|---|---|---|
| Straight to the nodes | 158-201 µs | | 2.5 ms |
| Through HAProxy, one by one | 174-202 µs | 39-41 µs | 2.7 ms |
| Through HAProxy, on streams | 121-129 µs | 55-57 µs | 6.5 ms |

So if you have a proxy anyway, streams save a fifth of all the work. Adding one only for this moves work from the nodes to
the proxy, and saves none. The three nodes, the proxy and the load shared one busy machine, and
[the journal](sharing-packets.md#node-and-haproxy) has the runs.
