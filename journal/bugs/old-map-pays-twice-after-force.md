# An order with an old map paid keys twice, though an archive showed the growth

**Found by** an independent tester, a model.

**How it showed.** A node missed a move of the archive and a growth, and was forced with a map from before both. All 16 keys that the new shard had paid were paid again.

**Cause.** The order read only the former archive.

**Fix.** It follows the note to the present one, and is declined if that has a shard which its map lacks. See [the design](../forcing-and-the-archive.md). With no archive to be found, [nothing can tell](../indistinguishable-histories.md).

**Tests.** `ForcedMapTest.anOrderWithAnOldMapIsDeclinedIfTheArchiveHasMovedAndShowsTheGrowth`.

**Cost.** None.
