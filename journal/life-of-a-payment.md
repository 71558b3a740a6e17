# A payment's life at 25,000 a second

## The problem

The goal was a median under half of 0.5.0's on three nodes, and a third of it on one-core nodes. [One round trip for a step](one-round-trip.md) had gained a tenth. **Both goals are still missed with the default shards.**

## Method

A trial build timed each stage of every frame and entry in one file that all processes shared, and took its switches from there. It is [`trials/life`](trials/life/run.py), whose patch applies to c5812163.
Each setting had four or five windows of 0.8 s in turn, on a warm cluster on the 32-core benchmark machine, with every answer and balance checked. Each column is one run.

## Where the time goes

These are medians in µs, before any change. The first column is from an earlier sitting, and the host was somewhat busy during the third.

| | Three shards, client | One shard, client | Six shards, client | 12 one-core nodes, single requests |
|---|---|---|---|---|
| From the gateway to the leader | 95 | 115 | 95 | 375 |
| Waiting for the entry before | 465 | 415 | 585 | 865 |
| Reading ahead, logging and replying | 85 | 95 | 90 | 210 |
| To the follower | 130 | 125 | 145 | 325 |
| Waking its worker | 75 | 85 | 80 | 100 |
| Its write, fsync and witness | 420 | 315 | 560 | 400 |
| Waking its loop | 65 | 50 | 80 | 80 |
| Hearing that the leader has synced | 125 | 120 | 150 | 330 |
| Applying | 85 | 125 | 90 | 70 |
| Its opinion reaches the leader | 145 | 145 | 160 | 500 |
| Back to the gateway | 190 | 215 | 255 | 455 |
| **One step** | **1,880** | **1,805** | **2,290** | **3,710** |
| **A payment, with HTTP, the client and the generator** | **5,065** | **3,055** | **6,915** | **8,425** |

With several shards most payments take two steps, and more logs make each fsync slower. Without any fsync, three shards still took 3.6 ms. So only [one log for all of a node's loops](few-logs.md) would reach 3 ms and keep the top rate.
In the same sitting 0.5.0 took 8.6 ms on the 12 nodes, and 7.1 ms through the client while the host was busy.

## Options

Each row adds to those above it. Cells are the median and range of the windows' medians, in ms. The one-core nodes had no client.

| | One shard | Six shards | 12 one-core nodes |
|---|---|---|---|
| Unchanged | 3.1 (3.0-3.2) | 6.9 (6.7-7.1) | 8.4 (7.5-13.2) |
| The client's packets a sixth as far apart, and no pause between its reads | 3.1 (3.0-3.5) | 6.8 (6.6-7.6) | |
| **No rests between a loop's turns** | **2.6 (2.5-2.7)** | **5.8 (5.1-7.1)** | **5.8 (4.7-10.6)** |
| A worker of each loop's own, in place of the pool | 2.7 (2.4-2.9) | 5.3 (5.1-6.3) | 5.0 (4.6-12.7) |
| A scheduler's slice of 100 µs for that worker | | | 4.5 (4.5-10.4) |
| `O_DIRECT` with `O_DSYNC` | 2.7 (2.5-3.0) | 5.2 (5.0-6.1) | 5.1 (4.4-8.3) |
| Always acknowledging before applying | 2.5 (2.5-2.7) | 5.1 (4.8-5.5) | 6.1 (4.6-6.6) |

These were each tried on top of all of those.

| | One shard | Six shards |
|---|---|---|
| The next entry as soon as the leader has synced | 2.3 (2.1-2.4) | 5.3 (4.9-5.6) |
| Two entries in flight at any time | | 5.7 (5.5-6.0) |
| No spare follower | | 5.4 (5.2-6.3) |
| Polling for 50 µs before sleeping, for 37% more CPU | | 4.6 (4.3-4.8) |

Six one-core nodes with two shards, on a busy machine, had these medians and p99s in ms, and this CPU for a payment in µs.

| Longest rest | 12,500 a second | 22,000 a second |
|---|---|---|
| 4 ms, as it was | 9.3 (6.8-18.5), 28, 268 | 16.8 (12.2-22.4), 49, 176 |
| 1 ms | 6.0 (5.3-9.6), 21, 279 | 11.5 (9.3-19.6), 35, 198 |
| 0.5 ms | 5.1 (4.2-10.2), 18, 295 | 11.1 (7.2-16.4), 35, 202 |
| None | 5.3 (3.9-9.9), 19, 297 | 9.5 (6.8-21.5), 32, 204 |

## Choice

Dropping the [rests](pace-by-load.md) lowered the median in every run that had cores to spare, for 10 to 17% more CPU. Only on one shard do the ranges not overlap. A rest spares cores and packets, so where a loop's peers all share its machine:

- it rests only as far as it has lately waited for a core, and in full from 5% of the time;
- a loop that does everything rests for 0.5 ms at most, which gave 5.9 ms on the 12 nodes.

**That rule was put together from these runs, and not itself run in them.** Loops with peers on other machines rest as before, since shorter rests double the entries and packets are dear there.

The worker of a loop's own, with its short slice, is the next thing to try. The two together lowered the median in four of six runs on one-core nodes, always within the noise.

## Taking out the waits that are left

[`trials/waits`](trials/waits/run.py) gave each setting two seconds in turn, three times over, on three warm shards at 25,000 a second through the client. Its patch applies to ec097ec0. It was one run on the benchmark machine, whose host was quiet,
and every answer and balance was right. The nodes still grew faster from one round to the next.

| | Median, ms | The nodes' CPU for a payment, µs |
|---|---|---|
| Unchanged | 5.9 / 5.9 / 5.2 | 283 / 274 / 254 |
| No rests, as in all the rows below | 5.3 / 4.9 / 5.0 | 295 / 271 / 256 |
| Replicas' loops poll for 60 µs before they sleep | 5.2 / 4.4 / 4.6 | 349 / 333 / 334 |
| Callers' loops too | 5.1 / 4.5 / 4.6 | 414 / 376 / 382 |
| Replicas' loops poll for 500 µs | 4.6 / 4.2 / 4.1 | 391 / 390 / 382 |
| A second entry in flight, 400 µs after the first | 5.9 / 4.9 / 4.9 | 335 / 289 / 298 |
| The loop itself syncs the log, with no worker to wake | 5.9 / 5.0 / 4.9 | 264 / 242 / 238 |

So rests cost about 0.6 ms, and waking the replicas' loops about 0.8. The other 4.3 ms are two steps' fsyncs, packets and work, the wait behind the entry before, and the caller's side. **No setting comes near 3 ms, and none was kept.**
Polling buys a quarter of the median for 44% more CPU. The gain without rests overlaps the unchanged range, and was not weighed against a full machine's rate.
They are taken at all because Linux counts each wake as a wait for a core: loops on this half-idle machine waited for 2 to 8% of the time, where 5% is taken for full.

## Replicas 80 ms apart

`APART_MS=80 SHARDS=N tools/drills/small-nodes.sh 3 '--client --customers 50000 --merchants 5000 --warm-up 5 --rate 10000,25000,25000 --seconds 10'` ran on a busy machine. A relay delays all that passes between the
nodes, and loses nothing. The client is next to every node. These are the last steps that ended, one run each.

| Shards | Release | Taken of 25,000 a second | p50, ms | p99, ms |
|---|---|---|---|---|
| 1 | 0.5.0 | 18,400 | 4,031 | 10,002 |
| 1 | 0.6.0 | All | 175 | 211 |
| 3 | 0.5.0 | 3,800, and the run was cut off | 12,452 | 23,511 |
| 3 | 0.6.0 | All | 273 | 367 |

So three shards take three round trips and 33 ms. Each step has one, and a leader on another node than the one that was called adds one.

The same drill later ran three times on the benchmark machine, beside three other drills, with no warm-up of the nodes. All took the full rate, and every answer and balance was right.

| Shards | p50, ms | p99, ms |
|---|---|---|
| 1, the default for such nodes | 173 / 172 / 172 | 206 / 199 / 199 |
| 3 | Cut from the output / 264 / 270 | Cut / 310 / 346 |

So the default meets the goal of three round trips, and three shards miss it by a tenth. They would save a whole one if one node led them all, which would then be as busy as with one shard.

## Five replicas

A step still takes two round trips. An answer needs two followers to have applied the entry, and each of them may do so only once it knows that a third replica has synced it. If followers told each other, that would take a round trip and a half,
with a new message and a second place that counts a quorum. One round trip would need a follower that applies what may yet be undone. We built neither.

## Wrong guesses

- We expected the client's spacing of packets to cost half a millisecond. Taking it out changed nothing but the client's CPU, which rose by up to half.
- Spinning did not help on three shards in the first sitting, and did on six in the second. We do not know why.
- The first sitting's script dropped most of its switches, and its equal rows at first looked like a finding.
