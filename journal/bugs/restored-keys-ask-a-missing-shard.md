# After a restore, some keys waited for a shard that had been left out

**Found by** seeds 90001000080 and 90001004763 of the losses, and 111001186, 90002001494, 90002001822 and 90002002428 of those that end in a restore, on 603e0c56.

**How it showed.** A new shard with no slots had been forced. In the restored ledger, a request whose claim had to be renewed got 503 for good, since "shard 3 has no leader that answers".

**Cause.** A renewal asks each shard that a fence names whether it has had its review. The restore left that shard out, and kept the fences. This came with the review, so no release has it.

**Fix.** It asks only shards that the map, or the answer of the claim's shard, shows to exist. A shard that has ever had slots is among those.

**Test.** `AfterALossTest.aLostRequestIsPaidThoughARestoreHasLeftAForcedShardOut`. The six seeds pass with the fix laid over their commit.
