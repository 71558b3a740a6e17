# A node never heard that shard 0 had been forced on a removed node

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** Shard 1 was forced on one node, and shard 0 on the last copy of a node that had been replaced. The first went on saying that shard 0 had no leader, so neither shard was mended until other nodes were started.

**Cause.** The survivor pings its shard's nodes and a few others, and none of those ran. The other node did call it, as it calls every removed node before it, but only to hand its own map down.

**Fix.** That call also fetches a later map (`Elders`).

**Test.** `UnknownSurvivorTest.theOnlyOtherNodeHearsThatAReplacedOneWasForced`.

**Cost.** None.
