# A shard's archive never began

**Found by** seed 46002559 of the whole nodes.

**How it showed.** `status` said for good that a first checkpoint was being uploaded, and no time could be restored.

**Cause.** A shard with no entry of its own needs no archive. The shipper judged that by the first chunk's worth of its log, which here held only elections.

**Fix.** It reads further until it finds such an entry or the log's end.

**Test.** `ShippingTest.anArchiveBeginsThoughItsFirstChunkCouldHoldOnlyAnElection`.

**Its neighbour** was found by a tester, a model, on real nodes. A leader died between the empty checkpoint and the first chunk, and the next one began at its present entry, which left a gap of 4 s.
It now begins at the first entry unless some log has been shipped (`ShippingTest.aLeaderThatDiesBetweenTheEmptyCheckpointAndTheFirstChunkLeavesNoGap`).
