# A backup into the cluster's own archive was not in the administrative log

**Found by** an independent tester (a model), on real processes.

**How it showed.** `payledger backup --to ARCHIVE` succeeded, and the log had no entry.

**Cause.** The entry was a side effect of cutting shard 0, and this kind of backup makes no cut.

**Fix.** The command logs it by `POST /v1/cluster/backups`. A cut still logs itself, so that no caller can copy the
ledger unlogged. Every route that is not a GET now names its entry in `Logged`, or says that it has none.

**Test.** `OldHistoryAtHandTest.aBackupIntoTheArchiveIsWholeThoughOnlyAPiecesSpareIsSound`.

**Cost.** One more endpoint.
