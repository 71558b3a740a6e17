# A shard that was added after a loss vouched for a rival survivor's keys

**Found by** the tester of the operator's tools, a model, by reading. It is shown in a test, and no release had it.

**How it showed.** A forced quorum lost a revocation everywhere, and its review turned the keys off. A shard was added. An old copy of shard 0 was then forced, and the revoked key worked.

**Cause.** The added shard had never been forced, so its list counted as whole, though it was a copy of one that had lost something. [The earlier fix](second-force-revives-spare-key.md) went by the count of
forced quorums, which is 1 for both survivors, and relied on a table whose keys were off already.

**Fix.** A list that is founded after shard 0 has been forced says so, and never vouches in a review. It still gives leases.

**Test.** `KeysAfterLossTest.aShardThatWasAddedAfterALossVouchesForNoKeyOfARivalSurvivor`.

**Cost.** A ledger that has grown much since a forced quorum of shard 0 has its keys turned off by the next.
