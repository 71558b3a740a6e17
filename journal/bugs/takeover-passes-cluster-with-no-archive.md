# A takeover passed a cluster that had no archive

**Found by** an independent tester, a model, on real processes.

**How it showed.** B had taken over from A with no archive, and served. A takeover from B's backup, with A's location as `--archive`, exited with 0, and both clusters paid.

**Cause.** The command said that the backup names no archive only if it had found nowhere to claim. A's stale folder was such a place.

**Fix.** The backup alone decides. Accepting a folder of the backup's own cluster was rejected, since 0.6.0 left no note when it turned an archive off. A later archive is now reported first, since restoring that is the better step.

**Test.** `PartialArchivesTest.aFormerClustersFolderDoesNotStandInForTheArchiveThatABackupLacks`, which failed first.

**Cost.** A takeover from a backup that 0.6.0 copied always needs `--old-cluster-is-gone`, even beside its cluster's archive. That archive is still claimed.
