# `--keep` deleted another ledger's backups

**Found by** an independent tester, a model.

**How it showed.** Two ledgers shared an archive. `backup --keep 1` of the second deleted the only backup of the first, and exited with 0.

**Cause.** Pruning ordered every `.backup` by time, and only the path that copies files compared the ledger's id.

**Fix.** [Pruning keeps to its own cluster](keep-deletes-the-new-backup.md). The ledger's id would not do, since a drill has production's.

**Test.** `SharedLocationTest.keepSparesAnotherLedgersBackups`.

**Cost.** None beyond that fix's.
