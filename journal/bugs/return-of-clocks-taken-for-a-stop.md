# Holds could not be captured once clocks that had been behind at `finalize` were right

**Found by** the simulation of whole nodes, in seed 11206975 on 3e70a7e2.

**How it showed.** A cluster reached version 5 while all clocks were a year behind. After they were put right, a capture got 503 for the rest of its hold's life.
A script then showed the same on a shard that was added while the clocks were behind.

**Cause.** A step ahead [may be a stop](clocks-behind-hide-a-shards-stop.md), unless it returns to where the clocks once were. Such a shard had no note from before they went back, so it took their return for a year's stop.

**Fix.** If the clocks are behind or ahead at a shard's first note, it also notes where they would be level with ledger time. That is only a place to return to, so a stop still counts against holds from before the first note.
A new shard makes its first note once it has its time. The fix at first left out clocks that were ahead, and seed 17000405 on 92543bb3 found that.

**Tests.** `HiddenStopsTest.clocksThatWereBehindBeforeVersion5CostAHoldOnlyItsStops`, and the two after it.

**Cost.** One small row. As on any other shard, a stop that lasts about as long as the clocks are behind now looks like their return.
