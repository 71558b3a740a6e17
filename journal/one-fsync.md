# One fsync before an answer

## The problem

[Recording each commit](recording-commits.md) put a second fsync before every answer. It prevents no loss, and detects one history. In **X**, two of three replicas acknowledge an entry, one is put back with its memory, and the other loses power.
In **Y**, a cut-off leader syncs an entry that nobody gets, and loses power. X must halt a replica and Y must not, and with one fsync on two replicas their disks are the same.

## Options

The counts are a prototype's, of 200 variants of X beside a healthy third replica.

| Option | Outcome |
|---|---|
| Always record | 178 losses, all detected |
| Answer at the commit | 186 losses, 105 of them silent |
| Keep and report every tail that is cut off | It reports Y too, so it could never halt |
| **Answer once a majority and one more have synced, or else record** | No loss. Chosen |

The prototype let followers apply at the commit, and held back only the leader. Everything that a follower shows would then need a gate of its own: the archive, backups, checkpoints and local reads.
We kept the one rule that no replica applies an entry before it is secured, so the leader tells its followers that an entry is spread. That costs a round trip, which is worth paying only where it is shorter than an fsync.
A leader therefore tries only with near followers, and with a loop of its own that has time to spare. It withholds the commit meanwhile, so followers need no timer and no mode.

A node that was taken over now lists its uncommitted entries in a file of their own, since a deposed leader's could otherwise make the longest list. A replica that a forced quorum overrules is judged by its log's end, and not by its recorded commit.

## The model

We added the rule to the prototype's [exhaustive model](benching.md), with one machine that goes back with its memory. It checks that no answered entry vanishes without a halt, and that no later term contradicts a spread one.

| Run | Outcome |
|---|---|
| Three voters, 3 terms and 4 entries | No harm in 90 million states |
| Two terms, with reboots, the parallel write, benching or a replacement | No harm in 4 to 38 million each |
| Five voters, 2 terms and 3 entries, also with one away | No harm in 32 and 79 million |
| No machine goes back | No halt in 22 million |
| A bare majority counts as spread, of three or of five | A silent loss |
| A term's first entry may be spread | A silent loss |
| A replacement with 4 entries | Not finished: the table was full at 115 million |

**We had guessed that a spread entry is never lost.** A machine that goes back over an election can lead the same term twice, and undo it. That still halts a replica, but only because the write of a term's data also records that its first entry is committed.
The model found a silent loss in 18 steps until it had that fact, which `SpreadTest` now pins.

## Results

The first form, in which any loop under 70% busy tried to spread, with [switches](trials/one-fsync/switches.patch), ran the mix through the client on the benchmark machine, in steps of 3 or 4 s, in reverse order in the second of three runs. Every answer and final balance was checked. Times are in ms.

| Load | Always recording | First form |
|---|---|---|
| 25,000 a second: median | 9.6/8.5/8.9 | **7.2/6.9/7.2** |
| CPU for a payment, µs | 315/267/287 | 305/297/309 |
| The same with tagged keys: median | 4.5/5.0/4.5 | **4.0/4.3/4.0** |
| CPU for a payment, µs | 259/254/224 | 298/314/273 |
| 230,000 a second: median | 26.8/28.0/22.5 | 27.4/26.0/19.8 |
| p99 | 102/70/44 | 106/57/46 |
| One-core nodes, 5,000 a second: median | 9.4/6.1/5.9 | 8.5/6.2/5.3 |
| One-core nodes, 30,000 a second: median | 26/22/30 | 47/22/39 |

The goals of 4.5 and 3 ms are missed. The one-core nodes had run for under a minute, and spread entries for at most a quarter of the time. At 30,000 they gave 49/32/18 when made to spread, so those runs show neither a gain nor the absence of a loss.
On one-core nodes of a crowded machine at 15,000 a second, the median was 3.6/3.8/3.4 with no spreading, 4.1/5.6/3.9 in the first form, and 7.3/8.0/7.4 when made to spread.
Followers that apply at the commit, with no gates, gave 6.4/6.8/6.9 at 25,000, so the round trip costs 0.1 to 0.8 ms here. Between zones it costs more, and the shortcut may never be taken.

## Small nodes do not spread

Three one-core nodes then took turns at always recording and always spreading, in four rounds of 3 s at each rate, through the client. The machine had more work than cores, so the payments' medians
ranged from 12 to 391 ms and decide nothing. These are the means of the leader's own times, in ms, with each sample cut off at 5.

| Payments a second | 1,000 | 4,000 | 10,000 | 18,000 |
|---|---|---|---|---|
| Recording: from logging an entry to securing it; then to its confirmation | 4.1; 1.1 | 3.6; 1.2 | 4.2; 1.6 | 4.3; 1.9 |
| Spreading | 3.8; 1.6 | 3.5; 1.7 | 4.6; 2.6 | 4.5; 2.6 |
| The loop's load while spreading | 42% | 50% | 54% | 57% |

Spreading was slower at every rate, and always below the limit of 70%. The extra round trip waits for two busy cores, and each fsync took 9 to 35% longer. No sitting has shown a gain on one core, and two have shown a loss.
A loop's load also misses what its packets cost the machine. So **only a loop that runs nothing but replicas spreads,** which takes a node of six cores, and only while it is under 70% busy and waits for a core less than 12% of the time.
That last limit lies above the 2 to 8% [of a half-idle machine](life-of-a-payment.md), and was not timed itself. Nodes of two to five cores, and quiet one-core nodes with slow disks, might gain, and were not tried.

## What stands before 4.5 ms

[Earlier trials](life-of-a-payment.md#taking-out-the-waits-that-are-left) put 0.8 ms of the median on waking replicas' loops and 0.6 ms on rests, which are taken because Linux counts each waking as a wait for a core.
Spreading adds wakings, so polling should now gain more. [A patch](trials/one-fsync/polling.patch) has a loop with time to spare poll for up to 600 µs while most of its waits are that short.
**It has not been timed, so it is not in the product.** The one benchmark run for it outlasted its time limit, and printed nothing.

[A second patch](trials/one-fsync/stages.patch) on top of it times each stage of an entry, and has switches: `z` never spreads, `u` always does, `S` never polls, `N` and `M` drop the rests of replicas' and callers' loops, `w` has the disk's worker poll too,
and `o` logs a second entry 350 µs after the first. [`turns.py`](trials/one-fsync/turns.py) compares them:

```sh
turns.py many '--rate 130000 :: 30 1 -' '--rate 25000 :: 8 4 zS S - NM NMw NMo' '--rate 200000 :: 8 3 S -'
```

## Checks

A tester, a model, found nothing wrong with it in 36 minutes on real processes. It also shifted a test's schedule into [an older flaw](bugs/copy-lists-without-a-missing-account.md), which is fixed.

Of 120 seeds of losses and 120 of restores, one stalled. In it a survivor of shard 0 lacked an earlier forced quorum, and the claim of an order that came to nothing had stopped shard 1, which remembered that quorum.
Every order for shard 1 was rightly declined with the advice to restore. But shard 0 could list no stranded slots without shard 1, and the simulation accepts a stall only with that listing. That is open.

## One more entry in flight

It was not kept. Under heavy load the ranges overlap, and at a light one it was slower.

| Rule | Median at 25,000 | Median at 230,000 | p99 there |
|---|---|---|---|
| As built: two entries from 16 KiB waiting | 7.2/6.9/7.2 | 27.4/26.0/19.8 | 106/57/46 |
| Two from 4 KiB, and three from 16 | 7.6/7.9/7.8 | 22.7/25.1/20.3 | 78/157/44 |
| Always one more | Not run | 19.9/26.2/24.4 | 50/86/50 |

## Taken out in 0.9.0

Answering for a spread entry weakened a promise. If two machines were put back with their memory while the third lost power, up to 200 ms of answers went without a halt, where 0.7.0 had halted.

| Option | Verdict |
|---|---|
| Record each commit right after its answer | The window shrinks to one fsync, but no disk can tell history X from Y within it |
| A setting that always records | The default would stay wrong |
| Always record, as 0.7.0 did | It loses 178 of 200 variants of X, where spreading lost none, since the third replica got entries only with heartbeats |
| **Always record, and send to near followers at once** | Chosen. The third has most likely synced the entry before the second fsync ends, so X rarely loses, and no loss is silent |

`RecordedCommitTest` still demands that over three quarters of its variants of X lose nothing, and it now has the case of two machines, which failed before.
Nodes of under six cores never spread, so nothing changes for them. Larger ones pay for the second fsync again: see [the cost of 0.9.0](cost-of-0.9.0.md).
A follower ignores a 0.8.0 leader's word that an entry is spread, and records the commit that comes with it.

`SpreadTest`, and the test that near replicas answer sooner, went with the mechanism.

**Still open:** a member that was over 8,192 entries behind when its leader's machine was put back cannot compare hashes, and so compares only its last transaction. Keeping every hash took 8.4 MB of heap for each shard.
Setting the member's files aside whenever no hash covers it would raise a false alarm after each long absence of two replicas. The hashes would have to be kept on disk, which has not been built.
