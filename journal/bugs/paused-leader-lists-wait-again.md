# A paused leader lists the wait for `finalize` again

**Found by** the tester of the operator's tools, a model, by reading. It is open, and no release had it.

**How it showed.** In the ledger's simulation, a leader was paused while its mending waited at version 4. The cluster was finalized, and another leader mended the shard and [withdrew the exception](stranded-stays-listed.md).
When the first woke, `stranded_slots` was listed again for good. That happened at 9 of 59 points of the pause. The shard serves, and an operator can close the exception.

**Cause.** A withdrawal leaves no trace, so a shard takes the exception, or its referral, however late it comes.

**What was considered.** No fix was built. A node cannot check first, since it may be paused after the check. Both the forced shard and the one that it refers the exception to would have to turn it away at version 5, or remember
the withdrawal. That is a new rule for applying entries, and a mistake in it would hide a real wait.

**Test.** `AwaitedUpgradeTest.aLeaderThatWasPausedDoesNotListItAgain`, which is expected to fail.
