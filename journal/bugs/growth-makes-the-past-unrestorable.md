# Growth makes the archive's past unrestorable

**Fixed.** Seed 130042000064 of the losses that end in a restore found it at d0b00fa0. Release 0.7.0 has the same rule.

**How it showed.** A ledger grew from two shards to four, and a quorum was forced before the new ones had archived anything. The cluster was then lost, and no time could be restored, though every object was sound.

**Cause.** A shard was needed from the first time at which any earlier shard knew of it. Shard 2's first stretch cannot say when it heard of shard 3, so it said that it always had. Shard 3 was then needed from the beginning, and had nothing.

**Fix.** A shard's knowledge counts only from when that shard is itself needed. A restore to an earlier time does not include it, so nothing that is restored can know of the later shard.

**Test.** `CoverageTest.aShardThatIsNotYetNeededDoesNotMakeALaterOneNeeded`, which failed first.
