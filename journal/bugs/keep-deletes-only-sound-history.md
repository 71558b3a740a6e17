# `--keep` deleted the only backup with sound history

**Found by** an independent tester, a model.

**How it showed.** A piece of evicted history was damaged. `backup --keep` in the cluster's own archive then deleted the backup from
before the eviction, which still had those records. A restore of that backup was refused as incomplete, too.

**Cause.** A point in the archive was taken to need every volume there, even those that were written after its time. So the
earlier backup seemed to lack the same piece as the new one.

**Fix.** A point needs only the volumes up to its shards' floors. Pruning, `--verify` and `restore` all go by that.

**Test.** `DamagedSourceTest.aBackupDoesWithoutDamagedHistoryAndKeepsTheBackupThatStillHoldsIt`.
