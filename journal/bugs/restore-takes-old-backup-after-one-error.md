# One failed read made a restore take an old backup

**Found by** an independent tester, a model.

**How it showed.** A bucket refused one read of `year-end.backup`. `restore` took that backup for the newest, and exited with 0.

**Cause.** Any failure sorted a backup by its name, and a name that is no time sorted last. The second read then succeeded.

**Fix.** A restore chooses only among the backups that it has read. A failure other than damage stops it, since that backup may be of any time or
cluster.

**Test.** `VaultTest.aBackupThatFailsToBeReadIsNotPlacedByItsName`.

**Cost.** None.
