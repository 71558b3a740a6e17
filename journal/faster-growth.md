# Adding shards sooner

## The problem

At 10 million accounts, 0.8.0 moved about one slot a second, so a second shard would take 2.7 hours. On separate machines, 32 small shards grew to 40 at 7 slots a
second. The aim was ten times that, with no pause over 0.5 s. **We reached three to five times, and some pauses are longer than 0.5 s.**

## Where the time went

We guessed that something in the store was slow at that size. A profile of one core with 7 million accounts, under the mix at 2,000 a second, said otherwise.

| Share of the core | |
|---|---|
| Compilers | 24% |
| Merges and flushes | 10% |
| Packing and unpacking, with their rehearsals | 6% |
| The rest: mostly the load, its log and its sockets | 60% |

A slot of 500 homes and 2,000 rows of keys needs about 11 ms of CPU, with the reading and encoding, and took 110 ms. A move was 23 calls in a row, and one more for each further 1,000 rows.
Each waited its turn on the busy core. Those waits alone used up the aim of 100 ms for a pause, so a move shrank to one or two slots, which made nothing shorter.

With many shards, only eight sources worked, and each round waited for its slowest. A source also could not start on a target until every lower target had slots.

## The changes

1. **Size a move by what its rows add to the shortest pause,** which may be 120 ms.
2. **Larger pages and fewer calls.** From cluster version 9 a page has 5,000 reservations, 10,000 uses or 3,000 accounts, which is about one full log entry. Its first reads go
   together, and a finished move is not asked about again. That leaves 17 calls.
3. **Name the rows that a page reads.** A leader that is short of memory rehearsed each page twice, which cost three times as much as applying it.
4. **No rounds.** Any part of the plan can be moved without changing the rest, so each new shard gets its first slots at the start, and each source goes at its own pace.
5. **Fewer moves at once while pauses are long.** See below.

## Figures

These are from the benchmark machine, with one core for each node and the mix at 2,000 a second. The versions ran side by side on copies of one cluster, three times. Each window is
the first 40 s of the growth, which began about 12 s after a cold start, so the compilers were at work throughout. No growth was timed to its end.

One shard grew to two on four nodes, with 9.9 million accounts and 32 million keys. Their filters had 40 MB. **This table's nodes had [no old generation](#the-long-pauses-at-10-million-accounts),** by a mistake of ours.

| | Slots a second | In the window's second half | Median pause | Longest pause | A request's longest wait |
|---|---|---|---|---|---|
| Before | 2.6, 2.6, 2.4 | 3.1, 3.2, 2.9 | 92-104 ms | 615, 468, 750 ms | 651, 502, 614 ms |
| With 1 | 4.6, 5.3, 4.0 | 6.5, 7.0, 5.3 | 137-146 ms | 673, 654, 754 ms | 590, 762, 721 ms |
| With 1 and 2 | 7.4, 6.4, 6.1 | 10.1, 8.2, 8.5 | 150-170 ms | 808, 1,018, 884 ms | 856, 885, 758 ms |
| With 1 to 3 | 9.6, 8.5, 9.0 | 11.6, 11.1, 12.8 | 144-161 ms | 1,216, 1,011, 670 ms | 1,393, 934, 1,204 ms |

In the second run with 1 and 2, `bench` exited with 1, and our script had not kept its reason. It may have counted a first answer that was marked as a replay after a change of leader, as it has
[before](moving-slots.md#how-much-to-move-at-once), but that is a guess. Every other growth under `bench` passed.

Then 32 shards grew to 40 on twelve nodes, with 3.5 million accounts. Change 4 was not timed apart from the others.

| | Slots a second | Median pause | Pauses over 500 ms | A request's longest wait |
|---|---|---|---|---|
| Before | 19.5, 17.1, 11.0 | 167, 195, 237 ms | 0%, 0%, 4% | 1.4, 0.6, 1.3 s |
| With 1 to 4 | 99, 72, 48 | 276, 323, 417 ms | 4%, 6%, 30% | 5.1, 5.2, 3.9 s |

So 32 moves at once took more than those machines had to spare, and callers paid for it. That is the reason for change 5. The count starts at eight, rises by a quarter with each pause
under 400 ms, and falls by two with each longer one.

**Change 5 has only been tried on the shared machine, and its gain is not shown.** There 16 shards grew to 20 on three cores, which the load generator shared. That cluster was
overloaded even before the growth, with waits of up to 4.5 s. We kept the change because it falls back to the eight moves of 0.8.0.

| In turn, twice | Slots a second | Median pause | Pauses over 500 ms | A request's longest wait |
|---|---|---|---|---|
| Without it | 51, 47 | 378, 367 ms | 22%, 16% | 5.4, 5.4 s |
| With it | 50, 29 | 278, 400 ms | 3%, 26% | 1.5, 4.1 s |

Four of these longest waits, here and above, are just over 5 s, which is when a gateway gives up on a frame. So we suspected a lost frame, [wrongly](#the-long-waits).

`ADD=8 CUSTOMERS=4000000 tools/drills/add-shard.sh 32 60` runs a growth of this kind on three nodes.

## A second look

We logged every step of a move, every frame that took over 0.9 s, every collection and every stall of a loop. There were three sittings on the benchmark machine. Its hosts differ much: the same code
moved 116 and 171 slots a second in the first, 36 and 51 in the second, and 23 to 40 in the third. So only figures from one sitting can be compared.

### The long pauses at 10 million accounts

Most were our own script's. `init` saw 32 cores and wrote `-Xmn2048m`, and the script then limited the heap to 1 GB. That left no old generation, so every young collection failed and a full one followed.
A node stood still for up to 0.4 s each time, and 40 s had 24 to 29 changes of leader. These ran side by side, once:

| Options | Slots a second | Longest pause | A request's longest wait |
|---|---|---|---|
| As before, with no old generation | 5.2 | 1,252 ms | 1,573 ms |
| Those of a one-core machine | 8.9 | 399 ms | 565 ms |

So many changes of leader make a replay's mark the likeliest reason for the run in which `bench` exited with 1. That is still a guess. We kept its output for 32 more growths, three of them
with the wrong heap, and all passed.

### The long waits

One request waited 4.9 s in a run in which no frame waited for 0.9 s, and no pause lasted 0.54 s. So no frame was lost. We then counted the gateways' failures, and found that
[each arrival made its shard's other requests start again](bugs/arrivals-starve-requests.md). That has no bound, and gets worse as moves get faster. It fits, but we did not follow that request itself,
and the later sittings were too slow to show so long a wait with or without the fix.

### Where a move's time goes

These are the means of one run at 10 million accounts. A move had 6.4 slots, and one began every 720 ms. Even an empty call took 30 ms.

| Part | Calls in a row | ms |
|---|---|---|
| Checks, the beginning and the announcement | 6 | About 160 |
| Copying keys, each page while the next is read | About 6 | About 220 |
| The pause | 5, with two pages of homes | 241 |
| The end, and the map | 3 | About 90 |

The busiest core worked for 30 s of the 40: 13 s for the loop, 11 s for the compilers and 5 s for the log. With 32 shards every call took 40 to 80 ms, and the cores were as busy.
So the time goes in turns on busy cores, and not in any one step. The counts also showed that [janitors repeated a third of the moves](bugs/janitors-repeat-moves.md).

### Options

The third sitting ran each version three times, for 36 s from a cold start. The first and third rows ran side by side, in turn with the second and fourth, which so had busier neighbours.
In the last run of the first and third, the whole machine was slow before the growth began, with waits of over 2 s.

| 32 shards to 40 | Slots a second | Pauses over 500 ms | Longest pause, ms | Longest wait, s | Overtaken requests for each move |
|---|---|---|---|---|---|
| 0.8.0 | 17, 17, 11 | 0%, 0%, 6% | 492, 412, 1,132 | 0.7, 0.6, 2.3 | Not counted |
| With 1 to 5 | 29, 40, 23 | 11%, 12%, 18% | 830, 981, 804 | 1.5, 2.0, 1.8 | 1.5, 1.9, 1.7 |
| And arrivals that outdate only their own accounts | 62, 61, 21 | 2%, 5%, 11% | 767, 724, 1,086 | 1.3, 1.2, 2.4 | 0.2, 0.2, 0.2 |
| And patient janitors, and an early last step | 38, 44, 28 | 4%, 6%, 7% | 686, 887, 757 | 1.4, 1.7, 1.4 | 0.2, 0.1, 0.2 |

| One shard to two, at about 10 million accounts | Slots a second | Longest pause, ms | Longest wait, s |
|---|---|---|---|
| 0.8.0 | 1.4, 1.3, 0.7 | 363, 494, 1,126 | 0.4, 0.5, 2.4 |
| As in the last row above | 4.5, 4.9, 4.8 | 675, 706, 492 | 0.9, 0.9, 0.6 |

We kept the two fixes for the work that they save, which was counted: nine in ten restarts of requests, and all repeated copies. **A gain in slots a second is not shown for either,** and the code that we kept was not timed as such.

| Not kept | Result |
|---|---|
| An early last step: ask for the source's doubts in the frame that reads its last page, and send the acceptance without waiting for that page's reply | It saves one of the pause's four round trips. The median pause was 265-300 ms against 269-330, which covers no change |
| Rows that may add 200 ms, up to 16,000 of them | 4.9 slots a second against 4.7, side by side, once |
| A count that falls from 300 ms, and pauses that aim at 260 ms | 20 slots a second, and 5% of pauses over 500 ms, once. The count was at its floor of eight anyway |

## Why the rounds could go

| What a round gave | What gives it now |
|---|---|
| The map names a shard before it holds data, on which backups, snapshots and elections rely | Unchanged: only the announced move may give a shard its first slots |
| A forced shard 0 doubts its slots while the map is uneven | A move is written only after it has ended, so the map is uneven while any is under way |
| A deposed leader makes few moves | Each move starts from a map that has just been read, and that has its source's last one |
| A deposed leader writes none | A move is written only if the map still has its slots at their source, and its target has slots |
| No move begins during a mending | Unchanged: each move asks every shard |

## What failed

- **Learning nothing from a move that found its slots already there.** After a restore thousands may be, and they were then noted one at a time. Two seeds timed out. Our first fix
  [left a case](bugs/moves-crawl-after-a-restore.md).
- **Larger pages with the same allowance for expired rows.** Replicas with different expired rows then cut pages that they used to answer alike. The allowance now grows with the page.

## What stands in the way

- A source has one move at a time, and a move has 17 calls for at most a few thousand homes. The next step would be to copy many slots' keys at once, and hand them over in portions.
  Milestones name a move by its slots, so that changes what a forced quorum checks.
- On busy cores the longest pause is two to three times the median, since all its calls are slow together. 0.8.0 mostly stays under 0.5 s by doing a third of the work.
  A count that may fall below eight would make that trade, but must first tell busy machines from distant ones.
- A move's size is a guess from the last one. After many slots that were already there, it can take 256 full ones. A source could cut a move short by its accounts, as it does by its notices.
