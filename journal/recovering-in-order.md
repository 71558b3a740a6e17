# Recovering in order

## Problem

After a loss of power on 24 one-core machines at 25,000 payments a second, 0.7.0 answered after 13 s and was clear after 58. Reads starved for over a minute, and 3.3 million calls were sent again.
The goals are 5 s and 20 s with no call starved, 10 s for the backlog of a 30 s partition, and twice the usual p99 when a node returns.

**On three nodes, calls are now served oldest first, and resends fell twentyfold or more. The first answer and the time to clear did not improve, so all of those goals stay missed.**

## Where the seconds go

`TIMELINE=1 RATE=6000 CUSTOMERS=2000000 hardship.sh all-killed` ran once on an idle machine, before these changes. That rate keeps warm nodes 50 to 75% busy, as the peak keeps 24.
The figures are percent of one node's core.

| Seconds | What happens | Main | Loop | Quick compiler | Optimizing compiler | Workers |
|---|---|---|---|---|---|---|
| 0 to 1.5 | The JVM starts, and reads its options and settings | 57 | 0 | 21 | 17 | 0 |
| 1.5 to 3.3 | It checks its log, and loads two million accounts | 1 | 12 | 9 | 19 | 59 |
| 3.3 to 5.5 | It replays. The election takes 0.1 s, meanwhile | 1 | 41 | 26 | 16 | 15 |
| 5.5 to 12 | It serves the backlog, at 600, 3,200, 8,700, 17,700 and 21,000 payments a second | 0 | 42 | 15 | 26 | 16 |

No core waits in any phase. In a profile of the first two, the main thread had 28% of the samples, the compilers 35%, loading accounts 10% and checking the log 4%. A quarter of the main thread's went on setting up picocli.
The replay's profile is flat. The generator was 89% busy while no node listened, as it tried every call.

## Why calls starved

We counted the client's resends by their cause, on a machine that was three times slower for other work.

- **Every call was tried during the outage,** and then waited for the budget of resends, while new calls went straight to a stream.
- **Cold nodes are often quiet for 250 ms.** Each time, their calls were copied to another cold node: up to 12,800 copies in a second.
- **Reads wait behind payments, and their line was then taken for a flood.** A read's wait counts from its arrival, so most had used up a flood's 100 ms before they were parsed. Each refusal kept the lane wary for another second.

## What changed

| Change | By itself |
|---|---|
| The client keeps one backlog, oldest first, and each stream has a window. While no node answers, only the oldest call is tried | In one slow run the payments' median and longest waits were 20 and 22 s, so they were in order. Reads still waited up to 46 s, and 287,000 calls were resent |
| In a backlog, a quiet node is silent only after up to 2 s | Not measured apart from the next |
| A stream's waiting reads keep their order, and are no flood | Not measured apart |
| `node --dir D` does without picocli | About 0.4 s by the profile. The drills show no gain |

These were considered and not built:

| Option | Why not |
|---|---|
| A call keeps its place in a window until it ends | It needs no ordering, but the calls of one shard that is down would soon hold every place |
| Every 429 or 503 shrinks the window | By calculation, one dead shard of three would hold a client with three streams to 6,000 calls a second. So they count only while a node serves nothing |
| Not counting only those late calls that the node is known to have read | Built first. 7,000 calls that got no answer then blocked all later ones, which a test showed. Any call stops counting after a second |

## Results

[`sitting.sh`](trials/restarts/sitting.sh) ran five drills side by side on a 32-core machine with nothing else, three times for each build in turn. Each build had its own client. The host grew quicker through the sitting,
so compare neighbouring runs. e63709ff has other changes too. No answer was wrong.

| Drill | Measure | 0.7.0 | e63709ff |
|---|---|---|---|
| `power-loss`, 6,000 a second, two million accounts | First answer, s | 8.5 / 7.4 / 7.2 | 9.6 / 8.6 / 5.9 |
| | Clear, s | 26 / 26 / 19 | 27 / 26 / 13 |
| | Longest wait of any call, s | 28 / 30 / 18 | 15 / 15 / 8 |
| | Resends, thousands | 196 / 215 / 157 | 7.4 / 7.5 / 0.9 |
| `power-loss`, 25,000 a second | First answer, s | 8.1 / 9.4 / 9.0 | 9.7 / 10.7 / 7.9 |
| | Clear, s | 54 / 52 / 40 | 52 / 48 / 34 |
| | Longest wait, s | 52 / 56 / 27 | 23 / 20 / 12 |
| | Given up after 60 s | 18 / 2 / 0 | 0 / 0 / 0 |
| | Resends, thousands | 972 / 1,024 / 653 | 45 / 20 / 4.9 |
| `partition`, 25,000 a second | Clear, s | Cut off / cut off / 23 | Cut off / 22 / 19 |
| | Longest wait, s | 44 | 31 / 31 |
| | Resends, thousands | 1,088 | 31 / 23 |
| `node-returns`, 6,000 a second | Worst second's p99 after the start, ms; usually about 25 | 91 / 123 / 466 | 409 / 464 / 142 |

The loads ended 25, 40 and 15 s after the three faults, so a longer time to clear is too favourable. A run was cut off if it had not ended after 98 s. The run of 0.7.0 that gave up 18 calls checked no final balance.

## One slow shard

**This was built in 14cc620f and 8b4e8d9f, and removed in 043de624.** The end of this section says why. [The nodes now keep that order](bulkheads.md).

On 24 machines, a lagging shard's old calls starved [while newer ones were served](#what-stands-in-the-way). A node gives such a shard only a small share of its room, and refuses the rest at once.
A refused call came back about once a second, and competed by chance with every new call. No stream's window saw it, since the other shards kept the stream quick.

A 429 now names the shard. The Java client then gives that shard a window of its own, whose places go to the oldest calls. A call keeps its place while the shard refuses it. That was rejected above for a stream's window,
but here the calls of one shard can hold only that shard's places. A call that fails for another reason gives its place up, and one that has failed eight times needs none, so calls that can never succeed block no others.

`RATE=5000 CUSTOMERS=20000 WARM_UP=12 AFTER=8 hardship.sh slow-shard` makes each sync of one shard of four take 300 ms for 30 s. Each node had one loop and three cores. The nodes were the same in all runs, and the two clients
ran in turn, on a busy host and beside a build at low priority. Every answer and final balance was right.

| | The client before | With a window for the shard |
|---|---|---|
| Payments' p99, s | 27.4 / 24.0 / 27.5 | 16.6 / 15.5 / 15.8 |
| All calls' p99.9, s | 29.5 / 27.0 / 29.5 | 17.8 / 19.3 / 18.6 |
| Longest wait, s | 31.8 / 32.1 / 31.5 | 26.2 / 28.5 / 27.9 |
| All calls' p90, s | 4.5 / 3.6 / 5.1 | 7.1 / 6.3 / 6.6 |
| Resends, thousands | 400 / 393 / 400 | 67 / 107 / 82 |

Before, the longest wait was the whole fault. The p90 rises, since new calls no longer pass old ones.

The first version placed a call only by its key's shard. A payment also needs its payer's, so about half of the slow shard's payments passed the line. In one pair, that version cut the p99 from 26.9 to 17.5 s, but the p99.9 only
from 29.1 to 23.5, with 212,000 resends. Two single pairs of it on full one-core nodes, at 1,500 and 800 a second, had a worse p99 (11.5 against 6.1 s, and 7.4 against 6.7), a shorter longest wait and fewer resends.
They were not repeated with the final version.

**The goal that no call starves is still missed.** Under one call in a thousand waits nearly as long as before. Those are probably calls that have failed eight times, which again compete by chance, but we did not trace them.
Other clients keep no such order.

**It was removed because it throttled a shard that could keep up.** A model tested it at 3,000 payments a second, with one shard's syncs at 300 ms. In three pairs, 11, 66 and 11,636 of 150,000 calls ended unknown, against 0, 0 and 1 without it.
A line's window is 512 calls and what was served in the last half second, so it cannot grow while an answer takes longer than that. A slow disk is latency, and not a lack of room.
On 24 machines that had lost power, the backlog had not cleared after 160 s with the lines, and cleared after 78 s without them, in one run each. The gain above came from a load that the slow shard could not serve at all.

## What stands in the way

**The partition is bound by capacity.** The nodes drain it at 65,000 to 90,000 payments a second of the mix. Clearing 750,000 in 10 s, while 25,000 a second still come, takes 100,000.

**On 24 machines with 60 million accounts, calls still starve.** One run with this client had its first answer after 17 s: 3 for the JVM, 10 for loading 7.5 million accounts and checking the log, and 4 for the election and the replay.
Every core was then full for 100 s, of which the loops had 30%, the optimizing compiler 17%, the network's tunnels 18% and the hosts 11%. The cluster served no more than was offered, so it was clear only after about 105 s.
There were 3.3 million resends, and 13,733 calls were given up after 60 s.

- Most refusals that the nodes logged were of payments that got 429 at once, probably from a shard that lagged. The window does not see one slow shard among quick ones, so that shard's old and new calls compete by chance. [A window for each shard](#one-slow-shard) was tried, and removed.
- Leadership moved 70 times, 32 of them because a machine held its leader up. We did not try holding it still. A stand-in leader is also a gateway, so it may be the handing over that costs, and not the handing back.
- Accounts are still loaded before a replica opens. Serving from the runs meanwhile needs a memtable that becomes resident while views and checkpoints use it, which was not built.

### Loading the accounts

**The goal of a first answer in 5 s is missed, and nothing was changed for it.** A lone node with 7.5 million new accounts was killed under load, and started three times from copies of its directory, on one core of a busy host
and with its files out of the cache. It had 523 MB of stores and 260 MB of log. Its replica opened after 14.7, 13.2 and 15.0 s, and it answered after 18.4, 16.6 and 20.7 s.

In the last run, the JVM's start took 3 s. The thread that loads accounts and checks the log then took 8 s of the core, or about a microsecond for each account, and the replay took 5 s with its compiling.
In a fourth run's profile, four fifths of that thread's time were in Java, and a twelfth in the kernel, so it does not wait for the disk or for pages. No part dominates: `Memtable.load` had 18%, merging the runs 11%,
the interpreter 9%, the index's cache misses 6% and copying rows 4%. The JVM's start and the replay alone take over 5 s, so the goal needs a shorter replay as well as accounts that are not loaded first.

### A node returns

The return itself does not show in the p99. The worst second is the one in which the node is handed its shard back, 20 to 30 s after its start. It had caught up for so long that it did not rehearse, and the node that should lead is no gateway.
So in a run with the JVM's log on, it had served no write by then. In the next two seconds it loaded 376 classes and deoptimized 47 times. If that stalls the shard for 250 ms, the gateways' streams fall silent, and the client turns to the one node
whose code for callers has never run. That probably makes the difference between 100 and 400 ms. A rehearsal before the hand-over, or a trickle of calls to a node that is no gateway, is the next thing to try.

Easing a returned node in, by giving it two calls at once and one more for each 500 that it had served, is in e63709ff and was taken out. It showed no gain here, since that node gets no calls. `rolling-restart` would exercise it, but ran only
on an overloaded machine. It also sends calls past their gateway for up to 30 s after any lost stream, which costs hops just when nodes are full.

### A flood of single calls

`FLOOD='--client --in-flight 48000' hardship.sh other-key` raised a polite key's median from 8.3 / 7.3 / 6.7 ms to 153 / 139 / 116 with 0.7.0, and from 15.4 / 7.8 / 6.0 to 137 / 121 / 96 now. The goal of four times is missed, and nothing was changed for it.
Pacing [as for batches](fair-keys.md) would have to tell a flood from a peak or a backlog. On 24 small machines the median at the peak is already about 55 ms, and a recovery looks exactly like a flood.
Throttling either would cost capacity when it is most needed, so `max_in_flight` remains the remedy.
