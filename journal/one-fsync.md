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

One build with [switches](trials/one-fsync/switches.patch) ran the mix through the client on the benchmark machine, in steps of 3 or 4 s, in reverse order in the second of three runs. Every answer and final balance was checked. Times are in ms.

| Load | Always recording | As built |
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
On one-core nodes of a crowded machine at 15,000 a second, the median was 3.6/3.8/3.4 with no spreading, 4.1/5.6/3.9 as built, and 7.3/8.0/7.4 when made to spread. So the limit on load is needed, and may be too high.
Followers that apply at the commit, with no gates, gave 6.4/6.8/6.9 at 25,000, so the round trip costs 0.1 to 0.8 ms here. Between zones it costs more, and the shortcut may never be taken.

## Checks

A tester, a model, found nothing wrong with it in 36 minutes on real processes. It also shifted a test's schedule into [an older flaw](bugs/copy-lists-without-a-missing-account.md), which is fixed.

## One more entry in flight

It was not kept. Under heavy load the ranges overlap, and at a light one it was slower.

| Rule | Median at 25,000 | Median at 230,000 | p99 there |
|---|---|---|---|
| As built: two entries from 16 KiB waiting | 7.2/6.9/7.2 | 27.4/26.0/19.8 | 106/57/46 |
| Two from 4 KiB, and three from 16 | 7.6/7.9/7.8 | 22.7/25.1/20.3 | 78/157/44 |
| Always one more | Not run | 19.9/26.2/24.4 | 50/86/50 |
