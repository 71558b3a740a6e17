# A mending never ended if a key's new owner had its claim under an unknown slot

**Found by** a developer, a model, in a long run of the mending's stories. It came of [the fix for old tagged keys](old-tagged-key-pays-again.md), and no release had it.

**How it showed.** In the seeds 12,100,151, 12,101,551 and 12,103,839, a shard that had lost moves of 0.3.0 answered 503 for good, and listed nothing.

**Cause.** The shard asked a key's owner for its claim by a query that misses rebuilt ones, heard of none, and offered its own. The owner did see the rebuilt claim, and so said each time that the claim had changed meanwhile.

**Fix.** If the first query finds nothing, the shard asks for the claim as the owner would use it (`StrayResults.claimOn`).

**Test.** Those seeds are in `ForcedQuorumTest.aDeposedLeadersLastEntryHidesNoMoveOfTheReleaseBefore`.

**Cost.** One more read in a mending, for each such result whose key has no claim.
