# An earlier survivor spread its old map

**Found by** a reviewer of the known limits, a model, by reading.

**How it showed.** Shard 0 was forced twice on one node, which was then given up for another. The cluster grew. When the first node was started again, every node took its map, which lacked the growth.

**Cause.** A forced quorum raised the map's version to a billion times the count of forced quorums. A rival that nobody had heard from could have a higher count, or the same count and more changes.

**Fix.** The version goes by the date of the order (`Era`), and always beyond the survivor's own map. The survivor recovers the map unless the register's version is of its own order, so a wrong clock at an earlier order cannot make it skip that.

**Not chosen.** A node could refuse such a map while its shard 0 answers, but any election would then let it in. Raising each order's date beyond its ancestor's would give two rivals the same date.

**Test.** `ReturningNodesTest.anEarlierSurvivorThatWasForcedMoreOftenDoesNotSpreadItsMap`, and `aForcedQuorumOverrulesTheMapOfAnEarlierOneThatWrongClocksDatedLater` for what the fix must not break.

**Cost.** After a forced quorum the map's version needs 64 bits. A rival that nobody has heard from, and whose order a wrong clock dated later, still wins.
