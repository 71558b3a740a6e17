# `verify --history` named only one bad object of a shard

**Symptom.** With three pieces of one shard damaged, it named one. An operator needed a whole run for each.

**Cause.** The pass through the records ends at the first that it cannot read, and all such findings had one subject.

**Fix.** After the first, the replica reads every volume against its digests, and each object is a finding of its own.

**Test.** `EvictedHistoryTest.historyThatHasLeftIsRefundedVerifiedBackedUpMovedAndRestored`.
