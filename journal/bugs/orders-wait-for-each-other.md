# Two orders waited for each other, and gave no reason

**Found by** seed 41015960 of the whole nodes' losses.

**How it showed.** Two shards were ordered together. One copy was lost, and a later copy of its shard got an order. That remembered a move which the other shard's copy lacked, and waited for it to decline.
The other had already cut its tail, so it only waited for the newcomer to do the same. After two minutes it declined with "still being checked". Nothing was lost.

**Fix.** A copy compares the milestones again whenever it has to wait for another's cut (`Inquest`).

**Test.** `PartedOrdersTest.aCopyIsDeclinedAtOnceIfTheOtherShardsNextCopyHoldsAMoveThatItLacks`.
