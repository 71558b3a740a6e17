# `--keep` deleted the backup that it had just made

**Found by** an independent tester, a model.

**How it showed.** A cluster that was restored as of ten days earlier ran `backup --keep 1 --verify` into its archive. It exited with 0, and only its
predecessor's backup was left.

**Cause.** Pruning kept the latest times, whoever's they were. Only the path that copies files refused a location with a later backup.

**Fix.** `Pruning` starts from the new backup, and considers only those that are known to be of its cluster and earlier than it. A restored cluster
can therefore go on using its predecessor's directory, which was refused before.

**Test.** `SharedLocationTest.anAbandonedClustersLaterBackupNeitherReplacesANewOneNorIsRestoredInItsPlace` and `norDoesALaterBackupOfTheSameCluster`.

**Cost.** A predecessor's backups, damaged ones and those that earlier releases copied stay until the operator deletes them. Each run says how many it
left.
