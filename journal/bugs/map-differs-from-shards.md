# The cluster map could differ from the shards for good

**Found by** the tester of the operator's tools, a model, in two ways.

**How it showed.** A forced quorum lost moves of slots on both their source and their target, while the map kept them. Or a backup took the map before some moves and the shards after
them, and was restored. Either way `verify` exited 1 for ever, and called a share of all payments possible second payments, for which the manual's remedy is to reverse them.
Balances and replays were right.

**Cause.** The mending redoes only moves that some shard remembers, and nothing moves slots while the map is even. The check of the keys takes each slot's owner from the map.

**Fix.** Each shard's leader compares what it owns with a settled map, once after a start, a growth or a forced quorum. If they differ, and shard 0 confirms the map, it moves the slots
to where the map has them (`StraySlots`). `verify` leaves the keys unchecked, and exits 3, until every shard agrees with the map.

**Tests.** `ForcedGrowthTest.movesThatBothTheirSidesHaveLostAreMadeAgain` and `slotsThatAreAheadOfTheMapAtAStartAreMovedBack`, and
`VerificationTest.slotsThatAreNotWhereTheMapHasThemLeaveTheKeysUnchecked`. Every whole-node seed that loses writes or restores a backup now waits for that agreement.

**Cost.** One read for each leader on those occasions, and one for each shard in `verify`.

**What was turned down.** Correcting the map would change which shard a retry is executed on, without the care that [a growth takes](deposed-leader-pays-beside-retry.md).
