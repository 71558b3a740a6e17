# Which tests find a removed fix

We took 27 fixes to forced quorums and returning replicas out of 0e605d31, one at a time, and ran the scripted tests and the seeds against each. **A scripted test finds every one.
The seeds find 10.** So the seeds are no guard for the rules of orders and of the map, and those rules rest on their scripts.

A seed of the mending is nine stories, one of each kind. A run ended at its first failure, or after the number in the heading.

| Removed from the mending | Scripted test | Of 200 mending seeds |
|---|---|---|
| The search starts at a committed time | `MendingTest` | The 1st |
| A claim with a result beats a later one | `MendingTest` | The 1st |
| A restore keeps a mending due | `MendingTest` | The 2nd |
| A restored shard compares no counts | `MendingTest` | The 2nd |
| Passwords | `MendingTest`, `LostClaimsTest` | The 22nd |
| A deposed leader's results go to their keys' new owners | `MendingTest` | The 144th |
| No balance is shown before the mending ends | `MendingTest` | None |
| No order is executed before then, at version 5 | `MendingTest` | None |
| The same at version 4 | `MendingTest` | None |
| A move's target mends too | `MendingTest` | None |
| A refusal keeps its claim | `MendingTest` | None |

| Removed from consensus | Scripted test | Of 300 seeds of replicas, and 40 of whole nodes that include the fault |
|---|---|---|
| A copied witness is not believed | `ComingBackTest` | The 174th of replicas, and the 1st of whole nodes |
| Unusable files object to an order | `ObjectionTest` | None |
| A second agreement makes a replica unsure | `ObjectionTest` | None |
| A node that is heard is not gone | `ObjectionTest` | None |
| A sole voter asks every node | `SoleVoterTest` | None |
| A damaged replica remembers its lineage | `DamagedLineageTest` | None |

| Removed from the node | Scripted test | Of 100 whole-node seeds that force a quorum with loss |
|---|---|---|
| The recovery of the map | `ForcedMapTest` and two more | The 1st |
| A forced shard with no slots gets a janitor | `ForcedGrowthTest` | The 8th |
| Slots are moved to where the map has them | `ForcedGrowthTest` | The 92nd |
| The roll call | `ForcedMapTest` | None |
| A replica is deleted only on its leader's word | `UnknownSurvivorTest` | None |
| The map is handed down to earlier nodes | `UnknownSurvivorTest` | None |
| A node whose addition was lost is taken back | `ForcedMapTest` | None |
| An entry is logged before the first read | `DeposedLeaderTest` | None |
| A replica tracks its committed time | `DeposedLeaderTest` | None |
| Two steps during a growth, and the wait for every replica | `GrowingPastATailTest` | None |

We did not remove the fixes in the command itself, the comparison of journals before a copy, or the operator's map.

## The later fixes

We did the same with 14 later fixes at 93460a6f. **A scripted test finds every one, and the seeds find one.** The stories are those of the suite, with 150 to 300 seeds of each kind, and a dash marks a fix that lies outside them.
The whole nodes are 200 seeds that force a quorum with loss. We noted in which of those the fix has a say, and ran only such seeds again without it.

| Removed | Scripted test | Stories | Whole-node seeds that reach it | Of those, found |
|---|---|---|---|---|
| The check of a survivor's last entries | `ForcedTailTest` | None | 1 | None |
| That check cuts only on proof | `ForcedTailTest` | None | 0 | |
| It waits for no shard that never started | `ForcedMapTest` | - | 0 | |
| At version 4, an order needs every node | `ForcedAtVersion4Test` | - | 1 | None |
| A silent node makes it finalize | `ForcedAtVersion4Test` | - | 0 | |
| So does a missed move | `ForcedAtVersion4Test` | - | 0 | |
| A mending waits for every shard's password | `MendingAtVersion4Test` | None | 0 | |
| An empty node does not vouch | `ForcedMapTest` | - | 0 | |
| A new shard's founders must answer | `ForcedMapTest`, `VouchersTest` | - | 1 | None |
| Empty nodes will do once all answer | `ForcedMapTest` | - | 0 | |
| A shard walks its results after a rival | `RivalSurvivorTest` | The 1st, of the kind written for it | 150 | None of the 21 that we ran |
| A rebuilt claim is seen on its new owner | Three chosen seeds | None of the others | 1 | None |
| A claim is kept under an unknown slot | `MendingTest` | None | 23 | None of the 8 that we ran |
| A second lost opening is looked for | `MendingTest` | None | 0 | |

Eight of these are never reached by whole nodes, whose survivors have seldom missed a growth and never have a rival. We did not remove the listing of a rival's second payments, or the fetch of a forced elder's map,
which came later. `VerifyBesideALossTest` finds the removal of the fix to `verify`, which no seed runs.

## Why the seeds miss so many

- After a loss they judge only the end. A wrong balance or a false refusal during the mending passes.
- Their operator is truthful, and names exactly the stopped nodes as gone. Their accidents start from a cluster that is well, so no survivor is halted or has missed a node.
- A loss takes an acknowledged write in only a quarter of the seeds that force one.

## What the seeds cross

Until now, the doomed nodes were cut off from all others before the loss, so no other shard could keep what followed from the lost entries, and their clocks were at most 1.5 s ahead. Now the nodes that
hold none of the doomed shards stay in touch in half of these seeds, one of them may be paused across the loss, and the clocks may be a minute ahead.
[Another entry](seeds-of-0.6.0.md#how-much-the-seeds-reach) has the counts, and a run fails if it reaches one of those states never.
