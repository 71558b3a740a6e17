# An old refusal made an order cut committed entries

**Found by** seed 7011579 of `ForcedQuorumTest`, after an upgrade.

**How it showed.** A kept tail held a refusal that 0.3.0 had made, and the key's shard had lost its claim. The mending's second check of the tail missed the claim, and stopped the shard for good.
A script then showed that the first check cut acknowledged payments for the same reason. So did the search for results, in both directions, once the key had been used again.

**Cause.** The checks assume that every mending brings back the claim of a committed result. A refusal from before cluster version 5 does not record its slot or fingerprint, so none does.

**Fix.** Such a refusal decides its key only on a shard that has its claim too (`RivalResults.impliesItsClaim`). Elsewhere it neither is cut nor cuts anything. It moved no money, so keeping it is safe.

**Test.** `MilestonesTest.anOldRefusalThatHasLostItsClaimCutsNoCommittedTail`.
