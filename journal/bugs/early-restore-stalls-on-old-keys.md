# After an early restore, retries of old keys stalled new payments

**Found by** an independent tester (a model), on real processes.

**How it showed.** While the source of `restore --serve-early` hung, ten retries of old keys stopped the shard's new payments for 22 to 31 s.

**Cause.** The leader read a remote block before it logged the entry, and later entries waited behind that read.

**Fix.** The option is [withdrawn](../serving-during-a-restore.md#withdrawn-in-090). No request reads from a restore's source any more.

**Test.** `StubTest.aStoreOpensWholeAndNeedsNoSourceAfterwards`.

**Cost.** A restore serves only once it has fetched everything.
