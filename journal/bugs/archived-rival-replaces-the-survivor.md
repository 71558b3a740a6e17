# The archive's copy of an abandoned rival replaced the present survivor's

**Found by** seed 71000045 of the losses. It was first listed as a wait, and the simulated operator was made to avoid it. A scripted story then showed that it loses payments.

**How it showed.** One node was forced and shipped its log. It was given up for another, whose clock was a minute behind. That one served, lost power, and needed a new order. `force-quorum` first had it take
the archive's copy, which looked like the later lineage. With one shard the order was then obeyed, and all that the second survivor had acknowledged was set aside. With several, orders were declined.

**Cause.** The archive ranks lineages by when they took it over, which needs no clock. But the replica was shown only the highest lineage that had a checkpoint, and compared the dates of the two orders.
A large shard's first checkpoint takes far longer than its first chunk.

**Fix.** A forced copy gives way only if the archive ranks its lineage lower. A survivor that has shipped nothing has no rank. It cannot tell this story from the one in which it was the earlier survivor,
and the other then served for weeks. We first left that as a limit, but a reviewer, a model, pointed out that the operator knows. So the command now stops there, and asks for `--prefer`.

**What stays.** An order on a third node takes the rival's copy, which then overrules the survivor by its date. That is [the limit on lost nodes that return](../indistinguishable-histories.md#lost-nodes-that-return-with-their-data),
and the manual lists it there. It needs a wrong clock, and a node that an order took for gone to run again with its data, which the runbook forbids.

**Not chosen.** The store's own dates would expose the rival's clock, but not the survivor's. Never taking a rival's copy would lose the weeks of the second story.

**Tests.** `RivalInTheArchiveTest`, whose last case is what stays, and `ArchiveCopiesTest`.

**Closed in 0.7.0** by [claims](../one-history.md). An order that reaches the archive gets a later id than every rival's. A survivor with no claim gives way only to a lineage that has a leader, and objects to the order on the third node.
`RivalInTheArchiveTest.aSurvivorKeepsItsCopyThoughAnotherNodeIsForcedWithARivalsThatLooksLater` shows it.
