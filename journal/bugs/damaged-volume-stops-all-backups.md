# One damaged object of old history stopped every backup

**Found by** an independent tester, a model.

**How it showed.** A bit of an evicted object changed before any backup had copied it. Every backup outside the archive then exited with 1 and wrote
nothing. With the object missing, each exited with 3.

**Cause.** `ShardCopier` threw the first fault of a volume.

**Fix.** The backup is finished without the object, records its name, and exits with 4. An object that a node cannot read is first asked of other
replicas, since only that node's mount may be at fault. Volumes are now copied before a shard's files, so those attempts waste little. A backup from
before the eviction may be the only sound copy of that history, so `--keep` deletes an older backup only if it lacks all that the new one lacks.

**Test.** `DamagedSourceTest.aBackupDoesWithoutDamagedHistoryAndKeepsTheBackupThatStillHoldsIt` and `aBackupDoesWithoutAVolumeThatNoNodeCanRead`.

**Cost.** An incomplete backup reads its old history twice.
