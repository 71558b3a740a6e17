# A restored shard's mending waited for a shard that the restore had left out

**Found by** seeds 103200926 and 103200929, which lose every machine amid forced quorums.

**How it showed.** Shards were ordered together with new ones that had no slots yet. The archive ended before their mending did. The restored shard answered 503 for good, and listed nothing.

**Cause.** The mending checks a kept tail again with every shard that had answered through a copy. A restore leaves out shards with no slots.

**Fix.** After a restore it asks only the shards that the map or some answer names.

**Test.** `PartedOrdersTest.aRestoredShardIsMendedWithoutANewShardThatWasOrderedWithItAndLeftOut`.
