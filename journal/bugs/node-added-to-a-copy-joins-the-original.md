# A node that was added to a copy of a cluster joined the original

**Found by** an independent tester (a model).

**How it showed.** All the nodes' directories were copied for staging, with `peer_overrides`. A node that was then added to the copy had none, and dialled production.
Production took its map, and a test payment moved 1,000 there.

**Cause.** The node offered its map to nodes that did not list it, and wrote it into their register. Any later map with the cluster's id was believed, and any node
that a map lacked was taken back as if a forced quorum had lost it.

**Fix.** A new node neither offers its map nor listens until it has read shard 0's register. It stops if that lacks it, unless a later forced quorum explains why.
A node is taken back only after such a forced quorum. [The design](../belonging.md) says what this leaves.

**Cost.** A new node does not listen while shard 0 is down.

**Tests.** `CopiedClusterTest`, and `BelongingTest` for each case.

**Four gaps in the fix.** The developers had listed the first two. A tester, a model, suspected the third, and we found the fourth while reading. Each test failed first.

| Gap | Fix | Test |
|---|---|---|
| An original that had since been forced took the node back, as if it had lost the addition | Only a node that a register has once listed asks to be taken back. Any other holds nothing, so it waits, and its log says to add it again | `JoiningTest.aNodeThatWasAddedToACopyIsNotTakenInByAnOriginalThatHasSinceBeenForced` |
| A node that had served in the copy lost its `peer_overrides`, and the original took its map | A node notes which peers it overrides. If it loses one, it is new again until the register is at least as late as its own map | `CopiedClusterTest.soDoesOneThatHasRunInTheCopyAndThenLosesItsOverrides` |
| The copy removed the node, and could still send it that map. It was then no longer joining, so it passed the map on at each start | A node that has not read the register is new in every state that it can have without starting | `BelongingTest.aNewNodeOffersNoMapThatHasRemovedIt` |
| The original had another node under that number, in an earlier map than the copy's, which counted as being listed | The register must have the node's address, and be no older than its map | `BelongingTest.aNewNodeGoesOnOnlyIfShard0ListsIt` |

We had called the first one impossible, since the node looks like one whose addition was lost. It does, but both can be refused for the price of one command.

That is the cost: a node whose addition a forced quorum lost before it first read the register must be added again. A node that loses an override listens only once it has read shard 0.
