# A restore forgot that a new shard was forced

**Found by** seed 550079 of the whole nodes' losses, on 392a5d26. No release had it.

**How it showed.** An added shard was forced before it had any slots. The ledger was restored from the archive to a time during the other shards' mending. They remembered that forced quorum, the restored shard lacked it,
and their mending refused for good. A restore to a time after the mending served, but no quorum of it could be forced again.

**Cause.** A shard that has no slots yet is restored as empty, from the archive and from some backups, and so lacks the entry that records its forced quorum.

**Fix.** Such a shard is a new one, so the restore takes its forced quorums out of the others' rows. We had first thought of letting it take a note of its own, which would have put an exception into the rule that keeps a deposed leader from passing for a survivor.

**Test.** `ForcedGrowthTest.aLedgerThatIsRestoredWithoutAForcedShardThatHadNoSlotsCanBeForcedAndMended`.
