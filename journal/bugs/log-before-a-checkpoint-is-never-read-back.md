# The log just before a new checkpoint was never read back

**Found by** the developers, who had listed it as a limit.

**How it showed.** A chunk was lost shortly after the next checkpoint had been uploaded. The replicas still had its entries, but its times could never be restored.

**Cause.** [The leader's check](archived-log-damage-goes-unnoticed.md) began at the latest checkpoint. So the last minute before each was not even read once.

**Fix.** For ten minutes after a new checkpoint, or an election, the check also covers the ten minutes of log before that checkpoint. A chunk that is written again now ends where a checkpoint's first chunk begins, since restores look for that name.

**What failed.** We first built a sweep that read one earlier hour every 20 minutes, as far back as the replica's log reached. It passed the pinned test, but failed one whose chunk lay two checkpoints back.
We had guessed that a quiet ledger keeps days of log. In fact each replica takes a checkpoint of its own every ten minutes, and keeps 10 to 20 minutes. The sweep had nothing to mend from, and was taken out.

**Tests.** `ArchiveRepairTest.aTimeBeforeTheLatestCheckpointCanBeRestoredThoughItsChunkWasLost`, which was an expected failure, and `chunksOnBothSidesOfTheLatestCheckpointAreWrittenAgain`.

**Cost.** Ten more listings an hour for each shard, and up to 150 reads for a new leader.

**What was left.** An older chunk was the only copy of its entries, until [chunks got spares](../spare-chunks.md).
