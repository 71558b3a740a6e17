# A restore took an abandoned cluster's backup

**Found by** an independent tester, a model.

**How it showed.** A cluster was restored as of ten days earlier, so its ledger time stayed behind its predecessor's backup. When it was lost,
`restore` exited with 0 and gave that backup, without 20 archived payments.

**Cause.** Any backup with a later ledger time won over an archive, whichever cluster or ledger it was of. A copied backup did not even record its
cluster.

**Fix.** A copied backup names its cluster, and `restore` [never chooses between histories](../choosing-a-history.md). It also asks when a cluster's
own backup is later than its archive, since a forced quorum may have given that history up. It names the backup that it takes, and reminds of
`advance-time`.

**Test.** `SharedLocationTest`: `anAbandonedClustersLaterBackupNeitherReplacesANewOneNorIsRestoredInItsPlace`, `norDoesALaterBackupOfTheSameCluster`
and `aRestoreDoesNotTakeAnotherClustersBackupForItsLaterDate`.

**Cost.** After a drill or a restore into the same location, the next restore must name a folder or a backup.
