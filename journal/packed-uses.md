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
