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

One shard grew to two on four nodes, with 9.9 million accounts and 32 million keys. Their filters had 40 MB.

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

Four of these longest waits, here and above, are just over 5 s, which is when a gateway gives up on a frame. So they may come from one lost frame, and not from a backlog. We did not trace them.

`ADD=8 CUSTOMERS=4000000 tools/drills/add-shard.sh 32 60` runs a growth of this kind on three nodes.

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
- On a busy core, the longest pause is four to eight times the median, in 0.8.0 too. We did not trace those stalls. A smaller move does not remove them.
- A move's size is a guess from the last one. After many slots that were already there, it can take 256 full ones. A source could cut a move short by its accounts, as it does by its notices.
