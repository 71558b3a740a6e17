# Surviving the loss of a region

## The problem

The loss of a cluster's region meant a restore. In a trial that lost 1,615 acknowledged payments, and every service then had to
send its requests again. A cluster of 0.7.0 could be stretched over regions as zones, and did survive, but it spread leaders, gateways
and callers over all of them. It also rebuilt a dead machine's shards in other regions.

## The options

These figures come from a prototype: network namespaces on four cores of a busy machine, three shards, and 1,000 payments a
second, or 500 with five replicas. A payment took 14 to 18 ms there with no delay. Each cell is p50/p99 in ms.

| Design | Regions 12, 20 and 30 ms apart | 12, 70 and 70 ms apart | Bytes between regions for a payment |
|---|---|---|---|
| 0.7.0, with a replica in each | 66/117 | 169/335 | 2,490 |
| Leaders in the first region | 48/125 | 53/463 | 2,300 |
| **Calls go there too** | **41/71** | **42/67** | **1,090** |
| Five replicas as 2+2+1, with leaders and calls there | 73/120 | 88/134 | 2,020 |

The others were rejected without a build.

- **An asynchronous standby** saves the round trips, but loses acknowledged payments at each failover, and must fence a side that may still run.
- **A witness with only the log** cannot confirm an answer, so a lone survivor beside it would refuse requests until it had checked its rows.
- **Flexible quorums, joint consensus and leases** each change the one rule of quorums.
- **Two regions** cannot tell a death from a cut link.

So each shard keeps one replica in each of three regions, and the first that is fit leads. The consensus has no new state.

## What the build changed in that design

- **The map also records the leading region.** The plan was to keep only the list. But gateways are versioned by the map, and
  nodes that drew different grids of relays would pass calls in circles. Each node's own view of its leaders would also have told a node
  with no replica nothing. A node that has been elected takes callers before the map says so.
- **The nearer region stands first.** In the simulation the far region sometimes won the election, and payments then waited up to
  2.3 s. A follower now waits 150 ms more for each better heir, and none of the same six seeds has a wait of a second.
- **A stalling leader gives way only within the first two regions.** It had handed its shards to the region 70 ms away, which still
  had to wait for the stalling machine's acknowledgements.
- **Clients have a flag of their own.** The prototype steered them with `slow`, which closes streams, and a failover took 1.2 to 2.1 s.
  With `far`, the streams stay open. Half of the calls of a failover then went to the third region, so `successor` names the second.
- **An idle stream was closed as it fell silent,** which [cost more than the election](bugs/idle-stream-closed-when-silent.md).
- **Old history gets a third copy in a spare location,** and its two copies in the archive stay. Moving the existing spares there
  would have changed every reader of the archive. A volume's name fixes its contents, so no catalogue or log entry had to change.

Four parts of the simulation assumed short distances, and are changed only in seeds with regions. A list that is read a row at a time took
over two minutes, so the limit of two minutes now holds for each of its requests. The simulated shop's client could draw a timeout
of 100 ms, which is less than one payment takes, so its timeouts are four times as long. That was first taken for the whole cause, but each of its
requests also had only 200 ms on the way, and now has 1.6 s. The simulated comparison of a new copy named a time 50 ms ahead, which had passed
when the answer had crossed the regions. The real one doubles that lead until it is enough, and the simulated one now adds two round trips.

## Measurements

Measured with `tools/drills/regions.sh`, on 5 to 10 cores of an otherwise idle AMD EPYC for all nodes, relays and the Java client. There were three nodes and three
shards, and regions 12, 70 and 70 ms apart. Each cell is the range of three runs, which alternated with the code from before regions could be listed. Every answer and final balance was right.

| | With no regions listed | With regions |
|---|---|---|
| A payment at 1,000 a second, p50 and p99 | 155 and 250-252 ms | 37-39 and 50-53 ms |
| The same at 25,000 a second | 159-161 and 305-316 ms | 46-50 and 122-173 ms |
| The longest wait when east is killed, with the archive | 786-868 ms | 708-823 ms |
| The same when it is cut off | 1,056-1,171 ms | 876-942 ms |
| The longest wait in a planned switch | | 157-208 ms |

The faults struck at 1,000 payments a second. While east was away, the median was 158 ms.

The goal for a payment was two round trips and 10 ms, or 34 ms, with a p99 of 60. The median misses that by 3 to 5 ms at the low rate, and both
figures miss it at the high one. In the simulation, three payments in four take at most 34 ms. The failovers meet the goal of a second, but one of the three runs with a cut had a wait of 1,138 ms
outside the ten seconds of the cut, which ended shortly before the run did. The ranges for a kill overlap, so that is no gain. The changes were not timed one by one on real processes.
On four cores that were shared with other work, a failover took 1.2 to 2.1 s, since the backlog drained slowly.

## On separate machines

Three machines of four cores ran 95abe054 once, with three shards, TLS and an archive in SeaweedFS that stood in the first region. Their bare round trips were 13.5, 72 and 72 ms, and an fsync took 0.5 to 1.3 ms.
One generator beside the first region offered 25,000 payments a second for 300 s. Each region in turn was cut off for 20 s, and its node lost power meanwhile.
**Every answer and 1,039,854 final balances were right.** `verify` had read all records when our own limit of 100 s ended it, so it gave no verdict.

| | Median, ms | Longest wait of a payment |
|---|---|---|
| All regions are up | 55-80, with a p99 of 90-190 | |
| The leading region is lost, with the bucket | Over 640 for all of the 20 s | 2.0 s |
| It takes the lead back | 570 for two seconds | 1.1 s |
| The second region is lost | Rising to 2,750 | 3.0 s |
| The far region is lost | Up to 1,650 for eight seconds | 1.9 s |

So the goals for waits are missed here. Across 70 ms the cluster carried only 19,000 to 28,000 payments a second, so a backlog drained slowly or grew. The log of slow requests shows reads waiting a second for room, while payments waited for none.
A node's room is what its writes finished in the last 300 ms, and a payment then took about that long, so the room probably could not grow. Reads that wait also hold up their stream. That guess was later not borne out. On 32 cores with all regions 70 ms apart, horizons of 300 and 800 ms both held 75,000 a second with a median of 162 to 178 ms, in three pairs. So these machines' four cores were more likely the limit.
The far region's loss should cost nothing. But 4 s after it, the first region's machine, which was 83% busy, found itself held up and handed all three shards over.

## What is left

A new leader finds out where its follower's log ends by being rejected, which costs one more round trip to the far region.
A vote could carry that position.
