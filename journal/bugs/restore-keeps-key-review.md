# A restored ledger took its backup's review of the keys for the next

**Found by** the tester of the operator's tools, a model, by reading. No release had it.

**How it would show.** A ledger whose shard 0 had once been forced is restored, and is then forced on a node that missed its first second. The keys are not reviewed, so a revoked one can return.

**Cause.** A restore counts forced quorums from 0 again, but its registers still said that the first had been reviewed. A running node corrected that one. Nothing removed the command's key
of the old forced quorum, which a survivor of 0.4.0 would have left in force.

**Fix.** `RestoredShard` resets both, and the table's own number, before any node sees them.

**Test.** `RestoredShardTest.nothingOfAnEarlierReviewOfTheKeysPassesForTheNext`.

**Cost.** None.
