# The calm tail on small machines

**The problem.** On 24 one-core machines at the peak, a payment took 43 ms where [the limit](where-the-time-goes.md) seemed to be 9.8, and we blamed the pacing. The goal was a median of 20 ms and a p99 of 50.
**That goal is missed.** This page has the waits, what each was worth, and why the rest stay.

## Method

A [trial build](trials/calm-tail/switches.patch), for 9f6a1574, timed each stage of a step and changed its settings every three seconds under one load. That was the mix at 25,000 a second through the Java client, with a million accounts
and eight shards. A cell is the median of 5 to 14 seconds' p50 and p99 of payments, in ms. Leaders did not leave stalling machines. The four loads ran on the same 24 machines, the first with TLS, and each checked every answer and final balance.
With no load, a bare round trip took 1.1 to 2.8 ms, with a median of 1.6, and an fsync 0.4. The hosts took 4 to 12% of the leaders' and gateway nodes' time. **Compare figures only within a column.**

## Where a step's time goes

These are means in ms, from the third load. A payment has two steps, unless its key and its payer share a shard.

| Stage | Before | After | The least, on a loaded machine |
|---|---|---|---|
| The first call waits for its link's turn | 4.3 | 5.3 | |
| The way to the leader and back | 4.2 | 3.8 | 3 |
| The leader's turnstile | 1.9 | | |
| Waiting for the entry before | 2.3 | 2.3 | |
| The commit, and its record: two hops and two writes of the log | 4.9 | 4.1 | 4 |
| Applying, and the follower's word | 1.9 | 1.4 | 0.5 |
| **From sending a frame to its answer** | **15.2** | **11.6** | **7.5** |

**A hop takes 1.5 ms under load, and not 0.8,** since the tunnel at each end waits for the same core as the node. A write of the log takes 0.9 ms. So ten hops and four writes are 18.6 ms with no wait at all, and not 9.8.
Leaders and gateway nodes were 73 to 86% busy, of which the node was 33 to 36 points. A packet costs the rest of the machine about 130 µs, and an fsync about 300.

## Options

| Rule | First load | Second | Third | Fourth |
|---|---|---|---|---|
| Unchanged | 47; 96 | 41; 89 | 44; 93 | 47; 94 |
| No turnstile | 42; 92 | | | |
| That, and a link waits up to 30 ms for its answers, not 10 | 39; 86 | 36; 71 | 39; 85 | |
| The same with the turnstile | | 38; 82 | | |
| No turnstile, 20 ms, and reads follow their entry | | | 38; 76 | |
| That, and the client's packets an eighth of the latency apart, not a fifth | | | 35; 80 | 38; 86 |
| **That, and entries 5.5 ms apart** | | | | **39; 78** |
| With the turnstile in place of that gap | | | | 41; 88 |

The third column's sixth row waited 30 ms. The seconds of one cell spread by 6 to 20 ms, so only the whole change is clear of the noise in the latency. The counters tell the parts apart:

- **Waiting for the answer** saves a tenth of the packets. Before, a link wrote again after 10 ms, just before its answer came. Each answer then gave it one more turn, so the extra packets never drained away, and each had to wait for the budget.
- **The turnstile** only added to the wait for the entry before, which batches anyway.
- **Reads that follow their entry** save one of the follower's three packets for it, and TCP's bare acknowledgement of that. The leader had 2,930 packets a second for 3,210. A read takes 2.4 ms longer at the leader, but it used to wait there for the writes of its packet.
- **The gap between entries** costs no time, and leaves the leader 76% busy for 85, and 64% for 75 in the third load. It also bounds the entries where commits are quick, as the turnstile did. It is 5 ms in the product, whose timers round up.
- **The client's shorter gap** saves about 3 ms, for 250 more packets a second at a gateway node.

## What did not help

Each is compared with the rule that it was added to, in the same load. The figures against 55; 121 are from the first load, while it was still warming.

| Tried | Outcome |
|---|---|
| Asking both followers at once, and taking the faster | 65; 157 against 55; 121. The gateway node is one of them, and was then 93% busy |
| Asking the second follower after 8 ms, and not 25 | 39; 109 against 38; 87 |
| Keeping to one follower until it is late | 39; 93 against 38; 87 |
| Twice the writes, or no rests between a loop's turns | 60; 124 and 51; 109 against 55; 121 |
| Two entries in flight | 44; 105 against 38; 87, with the leader 90% busy |
| The leader syncs before it sends, or followers do not commit early | 58; 117 and 61; 128 against 55; 121 |
| A link with more bytes writes more often | 38; 81 against 38; 78. Its calls come in the client's packets anyway |
| Short or long slices from the scheduler, for the loop and the log's writer | A commit took 4.8 ms with each |
| Each gateway node calls only four leaders, and the client picks one that has the key's and the payer's | 41; 98 against 40; 89. Invitations of payees kept the other four links busy, and merchants' reads needed a ninth node |
| Calls go to their key's leader, and leaders write to each other as each entry ends | 46; 101 at best, against 39; 78. The leaders were 89 to 94% busy |

## Results

`machines.sh load` ran the peak with 60 million accounts, the flash sale and 100 s of warm-up, on another 24 machines, with 0.8.0 and d71ff35d in turn. A bare round trip took 1.4 ms and an fsync 0.5.
Every answer and final balance was right. The second pair, and 0.8.0's third run, ran while 135 more machines were started and loaded on the same hosts' network.

| | 0.8.0 | Now | Goal |
|---|---|---|---|
| p50, ms | 50 / 53 / 40 | 44 / 50 / 40 | 20: missed |
| p99, ms | 143 / 715 / 198 | 141 / 281 / 140 | 50, and half of 0.8.0's: missed |
| The host's share of the median machine, % | 5 / 4 / 3 | 3 / 4 / 2 | |
| Of the worst | 19 / 35 / 17 | 32 / 41 / 38 | |

**The ranges overlap, so this shows no gain over 0.8.0.** The trials' base had [the second fsync](cost-of-0.9.0.md), which 0.8.0 often skips, so the change may only have paid for that. And the trials kept each leader where it was, while here
the lead changed 40 to 110 times in a run. These are the shares of the last pair's measured minute, in percent, with 0.8.0's in brackets. The machines are grouped by their traffic.

| | Gateway nodes | Leaders | Other followers |
|---|---|---|---|
| The node's loop | 28 (27) | 20 (20) | 13 (16) |
| The rest of the node | 10 (8) | 13 (10) | 11 (18) |
| Outside the node: the tunnel, and the kernel's work for fsyncs | 26 (30) | 23 (28) | 17 (24) |
| Waiting for the disk or the host | 5 (6) | 4 (4) | 12 (10) |
| Idle | 26 (26) | 39 (37) | 48 (33) |
| Packets a second, in and out | 2,650 (3,070) | 2,600 (3,270) | 740 (950) |

In that run a payment took 40 ms at the median, 76 at 90% and 140 at 99%. A notification took 21, 47 and 105, and a merchant's read 51, 98 and 176.

## What stands in the way

- **Five round trips and four writes of the log take 18.6 ms on these machines under load,** so a median of 20 needs a protocol with one step. [A stand-in](short-path.md) that did both steps at once saved a quarter.
- **Each wait that is left holds packets back.** Eight gateway nodes and eight leaders have 64 links, and a machine is full at about 3,500 packets a second. Every rule that sent more lost to the wait for the core what it had saved.
- The p99 is twice the median, since a payment waits for five machines whose hosts take 5 to 10% of their time. A second try needs a machine that has no time to spare.

## Wrong guesses

- We expected the leaders to have idle time that would take the callers, and so save a crossing. They had it only while they did not.
- We expected a covering of the pairs of shards to halve the links. A few payments in a hundred also call their merchant's home, and that was enough to keep every link in use. It may still pay with 32 shards, where it would replace the relays.
- We took the idle share of the loops for time that a shorter pace could use. The machines' cores were not idle.
- One run used a plan a second time, with new disks beside the old freshness markers. The nodes rightly waited, and we lost five minutes.
- The first pair on 60 million accounts was cut off before its final balances had been checked, so it is not counted. 0.8.0 had 47; 162 in it.

## Questions, in the order in which clusters were borrowed

1. On 24 one-core machines at the peak, how long does a step wait at each stage, and which waits can go without the packets coming back as a wait for the core? Does it help if each gateway node calls only half of the leaders? One machine cannot say, since its packets are nearly free.
2. After all 24 machines lose power at the peak, with 60 million accounts, when do they answer now, and when is the backlog clear? Only separate machines lose unsynced writes and their page caches.
3. How do this code and 0.8.0 compare at the target size, in three alternating pairs, and where does the time go now?
4. Do 132 machines with 32 shards come back from a loss of all power, and what do a zone's return and a growth cost them now? Routing changes just below that size, and the collapse was seen only there.
5. Does the 24 machines' backlog clear sooner, now that no shard is handed to a node that is still loading?
