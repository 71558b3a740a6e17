# The uses of expired keys leave the nodes

**Outcome:** a period's uses become lists, which leave in the journal's volumes, and filters of 14 bits a use, which stay. A hit is settled from its list, so no answer changes.

## The problem

After [eviction](eviction.md#what-stays), a payment left 15 B on every replica, and the goal was 4. Its key's use took 8.6 B, and the summary of those 3.8 B. With 100 million payments they were nine in ten of the rows that `verify` and a new replica compare.
They cannot expire, since [a key that has been used before names no payment](reused-keys.md).

## How it works

1. Once all the keys of a period have been forgotten for a window, the leader logs `PackUses` every 10 ms, for up to 4,096 rows each. Only a ledger that evicts does so.
2. The rows are cut into **cells**: a slot, and as many first bits of the key as leave at most 1,000 uses. A cell's **list** is stored as a row of some journal record that is not yet frozen, and leaves with it.
3. Its **filter** is an Elias-Fano set of prints, which passes one stranger in 4,096. It names the list's shard and position, and moves with its slot. The list never moves.
4. The stores drop the period's rows when they like, as they drop evicted records.

A search seeks once for each depth that any cell has, and meets one filter for each period. On a hit the owner changes nothing and replies `MayBeUsed`.
The gateway asks the list's shard, by a query that is recalled like any other, and logs the answers with `SettleKey`. The finding is kept for the key's life, as before.

**A payment never looks at the filters.** It searches only if notices wait for its key. Each of those passed a whole search when it came, and whatever has been packed had ended a window earlier.
The exception is a claim that was renewed for longer than that and never executed. It made no payment, so the notice still goes to the only one that its key has made.

**A forced quorum cannot part a filter from its list.** Nothing is packed while slots are leaving, and a copy that lacks a handover is declined. A move that was lost before its handover can leave the target a filter whose list was lost too.
That says nothing, since the source has those rows again and sends them with the next move.

## Options

The figures of the options that were not built are arithmetic.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What stays | A filter | With nothing, every first notice by key reads the archive once for each period, and gets 503 while it is down |
| Its size | 14 bits. A new key hits once in 350 for each year of history | 9 bits would just meet the goal in our drill. One new key in 11 would then hit, for each year |
| Its rows | One for each cell and period, side by side | One for all periods is rewritten monthly, and the store keeps up to three versions. Rows by period first take 60 reads after five years |
| Where the lists go | Rows of journal records | Objects of their own need a second writer, read-back, relocation, backup and restore. Records of their own can make a stretch of the feed that has no row and is too long for a page |
| A hit at a payment's claim | Not looked for | Taking it for a use would list a right notice as unmatched. Settling it would put the archive on a payment's path |
| Marks | They stay, at 1.4 B | Bundling them as the lists are would save about 0.6 B. It needs deletes in a table whose old runs are never merged |

The price is that a notice by key can now need the archive: always if the key was used in a packed period, and otherwise on a false hit. It gets 503 while the archive is down, and the processor sends it again.
A cell costs about 30 B beside its filter, so packing saves nothing below some 50,000 keys a month. A shard that writes no records has nowhere to put lists, and keeps its rows.

## Checks

`PackedUsesTest` and `LostPackingTest` cover false hits, moves, a lost packing and uses from before version 5. `EvictedUsesTest` runs whole simulated nodes for four lives of a key, with the archive's faults and damage, power losses, an added shard and a forced quorum.
The general seeds do not reach a packing, since their model knows no expiry.
Seven bugs were planted, five and then two more, and each of the ten new tests failed. One of them, a hit that counts at a claim, was hidden by another.
Eight seeds of `EvictedUsesTest` passed.

## Measured

`tools/drills/eviction.sh 36000 SECONDS 1 --in-flight 4000` ran for 2,730 s and for 255 s, on three cores that the node shared with the load. Those were too few: the long run made 91.7 million payments in place of 100, and fell four minutes behind its schedule.
Every answer and final balance was right. Eviction has a low priority, so it fell behind too, and the stores reached 5 GB. We paused each drill until every period was packed and evicted. The short run had `--hot-days 1` until then.
So neither has the rows of the last one or two periods, which a running ledger always keeps.

| With 91.7 million payments | For each payment |
|---|---|
| Filters | 1.88 B, in place of 12.4 |
| Marks | 1.36 B |
| 2.18 million of Stripe's charges | 1.69 B |

**So 4.9 B stay, and the goal of 4 is still missed.** A payment that is not Stripe's leaves 3.2 B. The stores had 480 MB, and the short run's backup 67 MB.

Each backup was restored onto three nodes on those three cores, in turn and three times.

| Seconds | 8.5 million | 91.7 million | By the medians | [Before](eviction.md#measured), on five cores |
|---|---|---|---|---|
| `restore` | 1.7, 2.2, 2.4 | 2.7, 2.8, 3.1 | 1.3 times | 1.8 times |
| `verify` | 9.3, 9.8, 12.4 | 17.5, 23.9, 25.6 | 2.4 times | 5 times |
| A node that starts on an empty disk | 8.0, 9.0, 9.6 | 16.4, 18.8, 21.0 | 2.1 times | 4 times |

**The goal was no longer, and is missed too.** Marks and charges are nearly all the rows that are left, and `verify` still goes through evicted marks three times. We did not profile this.

### What the archive costs the main job

`tools/drills/archive-cost.sh` ran without and with an archive in turn, on 16 cores of the benchmark machine. Its virtual cores waited for the host for very different times, and the rate followed that.

| Archive | The machine's cores waited, s | Flat out, payments a second | p99 at 40,000 a second, with keys of 18 s |
|---|---|---|---|
| Without | 163, 287, 289 | 142,500, 122,300, 133,200 | 167, 118, 83 ms |
| With | 97, 365, 791 | 148,200, 125,800, 85,000 | 48, 87, 229 ms, while evicting and packing |

The ranges overlap, so this shows no cost. It is also too noisy to show that the cost is within 5%.
