# Moving slots between shards

## Problem

A new shard must take over claims and account homes under load, with no wait over a second and a crash at any step. At 65
billion keys, one of the 16,384 slots holds 4 million claims; at 60 million accounts, it holds 3,700 homes.

## Options

| option | pause | why not |
|---|---|---|
| Stop serving, then copy everything | As long as 4 million claims take, for each slot | Too long |
| Copy nothing, and ask the old owner about unknown keys until they expire | None | Every new key is unknown, so each pays a third round for 32 days, or for ever |
| **Copy claims first, then stop for the late claims and the homes** | As long as the homes take | Chosen |

The first two were rejected on this arithmetic and not built. Claims never change, which makes copying them early safe.

## Choice

Entries stay where they are. The old home becomes a part of the account, hands over its rights and is frozen at once, so
a moved customer is read and debited on one shard, as before. Every step can be repeated by anyone, so the source's
janitor simply starts an abandoned move again.

## How much to move at once

On separate one-core machines, 0.2.0 grew from 3 to 12 nodes and shards with a longest wait of 1.87 s, against a goal of 1 s. A
move of 4,000 rows paused its slots for thirteen steps in a row, each a round trip to a busy shard. A new shard's first moves also ran on
code that its JVM had not compiled, and its leader could change in the middle of one.

| option | result |
|---|---|
| Aim at 150 ms for a whole move | Shrank to one slot on a busy machine; see [placement](placement.md#what-failed) |
| 4,000 rows, always (0.2.0) | Longest wait 535, 1,051 and 1,414 ms. Slots spread in 29-48 s |
| **Aim at a pause of 100 ms, but never below one page of rows.** Each new shard starts at 50 rows, grows by a third with each move, and first settles on its leader | Longest wait 308, 309 and 378 ms. Slots spread in 47-77 s |

The figures are from `tools/drills/small-growth.sh` on seven cores of a busy machine, with the two versions in turn. They compare
ac51bdf with e09a8f1 or later, so they include the other changes between those. The floor is what the first option lacked: less than a
page takes as many round trips.

The same runs say nothing about throughput after growth. Nine nodes shared three cores, and both versions were slower with
twelve nodes than with three. In one run of 0.2.0 that overload changed leaders, and `bench` counted a first answer that was marked
as a replay, which [the promises](../docs/using/promises.md) allow during a fault.

## Sixty million accounts

A slot cannot be split, and then holds 3,700 homes. Three one-core machines with that many accounts grew to twelve, and to twelve shards,
under the mix at 1,000 payments a second. Copying the replicas took 100 s, and its longest wait was 366 ms. Before the growth it was 729 ms, once
in 14 minutes, and otherwise 340.

A move packed four pages, and then read and delivered each in turn. Now a pack replies with its homes, which are delivered while the next page
is packed, and are no longer written and deleted a second time.

| | moves | median pause | pauses over 500 ms | longest wait |
|---|---|---|---|---|
| In turn, from the first move | 79 | 613 ms | 57 | 1,507 ms |
| **Overlapped**, from two minutes after a restart | 321 | 202 ms | 3 | 395 ms |
| The same, reading the homes first to warm the caches | 321 | 234 ms | 9 | (the moves alternated) |

**The first two rows are not like for like.** They are one run each, and only the first has cold code in it; its best stretch paused for about 300 ms.
The restart left a minute of resent requests, during which overlapped moves paused for up to 2.6 s. So 0.5 s holds for a warm cluster at this light load,
and is not shown for the first moves. Only 770 of 12,288 slots were moved. At three a second the rest would take an hour, and no final balance was checked.

The build was swapped under a running cluster, so replicas replayed the same entries by other rules. The comparison of their digests rightly stopped
the shard, and was switched off for the last two rows.

## Several shards at once

0.7.0 moved one range at a time in the whole cluster. A list of moves in the map was the plan, but all that reads the map's one move wants to know only which shards have
slots. So a round writes its first move there as before, and adds one from each of up to seven other shards, to targets that have slots already. Each move also reads a page of
claims while the one before is delivered. The two changes were not timed apart.

`tools/drills/add-shard.sh 8 20` ran three times for each version in turn, on twelve cores, and moved 240,000 to 420,000 keys.

| | keys a second | longest pause | a request's longest wait |
|---|---|---|---|
| 0.7.0 | 20,000-35,000 | 89-122 ms | 118-169 ms |
| Now | 68,000-71,000 | 107-118 ms | 146-239 ms |

That is 2.5 times as fast, where the goal was five. With so few keys, much of the time may be the rounds in which the moves grow from one slot. A growth from few shards to
many gains less, since shards get their first slots in order and each source has one target at a time.

Each source then still grew its own moves from 50 rows, though it is the target's code that is cold. Now all moves to one target share a size. The same drill, three times each in turn
on twelve cores, with other drills on the same disk:

| | moves | keys a second | longest pause |
|---|---|---|---|
| A size for each source | 96-98 | 48,000-70,000 | 113-134 ms |
| **A size for each target** | 49-57 | 79,000-82,000 | 173-193 ms |

By the earlier sitting's figures that is about three times 0.7.0's speed, so **the goal of five is still missed.** Requests waited for up to 3.1 s before and 2.2 s after, in the pair of runs
that came last, and otherwise for up to 418 and 590 ms. We did not find out whether the shared disk caused that. Half as many moves saved only a fifth of the time for each key, so most of what is left is not the rounds.
We did not profile it, or run a larger size.

## What failed

- **Slots that came back.** A moved slots to B, and B moved them back before A had ended its move. A repeated step of the
  first move then gave them away again, and left rows that were no longer homes. The simulation hit a broken invariant in
  1 of 10,000 seeds and made no progress in 14. A shard now refuses slots while its own move of them is unfinished.
- **Counters from an earlier life.** A part can become the home, and later a part again. A late message from its first
  life would then create rights. Counters carry an era. No random seed found this; a scripted race does.
- **An old map hid a shard from snapshots.** A gateway that had not heard of a new shard would take its time from too few
  clocks. Shards now report how many shards they know of, and a snapshot follows that.
