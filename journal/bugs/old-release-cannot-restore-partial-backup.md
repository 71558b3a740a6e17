# 0.4.0 cannot restore a backup that left out a lost shard

**Found by** the tester of the operator's tools, a model, by reading. It is open.

**How it showed.** A cluster at version 4 lost a new shard before it had slots, and 0.5.0 backed it up. The `restore` of 0.4.0 then failed with an `IndexOutOfBoundsException`, though the manual lets the release
that a cluster was finalized at restore its backups. 0.5.0 restores such a backup.

**Cause.** Such a backup [has no part for that shard](lost-new-shard-stops-backups.md), and 0.4.0 copies one for each shard of the slot map.

**What was considered.** No fix was built. Refusing at version 4 would leave that cluster with no backup at all, since it cannot be finalized while nodes are down. With the shard dropped from the slot map, a move to it that had
begun could not end. The backup could hold an empty store for the shard, but `backup` writes no stores, and it is not known that 0.4.0 would start such a shard rightly.

**Test.** `BackupTest.theReleaseBeforeCanRestoreThatBackupUntilTheUpgradeIsFinalized`, which is expected to fail.
