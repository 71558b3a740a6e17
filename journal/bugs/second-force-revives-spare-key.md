# A second forced quorum could put back an admin key whose revocation the first had lost

**Found by** the tester of the operator's tools, a model, by reading. It is shown in a test, and no release had it.

**How it showed.** A first review could not recover the revocations, and turned off the keys that shard 0 had. A second one, with enough shards to vouch, put back a
[spare key](force-leaves-no-admin-key.md) that shard 0 had lost, though nothing could say whether it had been revoked.

**Cause.** A shard that is added after a loss counts as one that has lost nothing, but its list is only a copy of shard 0's.

**Fix.** Spare keys are put back only after shard 0's first forced quorum.

**Test.** `AdminKeyAfterLossTest.noSpareKeyIsPutBackOnceAnEarlierForcedQuorumMayHaveLostItsRevocation`.

**Cost.** After a later one, a lost admin key stays lost. The command's new key lets the operator in.
