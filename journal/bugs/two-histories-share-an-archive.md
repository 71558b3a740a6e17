# Two histories of a ledger both paid, though their archive showed the conflict

**Found by** an independent tester, a model.

**How it showed.** A cluster went on paying after it had been restored elsewhere. So did one whose disks had all gone back while its archive was ahead. Each
time the same money was spent twice.

**Cause.** Nothing decided which history was the ledger. Leaders wrote to the archive, and never asked it whether they might go on.

**Fix.** [Claims in the archive](../one-history.md). [The restore](old-cluster-serves-after-restore.md) and [the disks](old-disks-serve-behind-archive.md) each have their own entry.

**Test.** `TwoHistoriesTest`, whose first two tests were expected to fail until then.

**Cost.** See those entries.
