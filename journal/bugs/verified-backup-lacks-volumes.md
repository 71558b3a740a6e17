# A backup passed its check without its old history

**Symptom.** `backup --verify` into the cluster's own archive succeeded after a volume, or the whole `ledger-ID/` folder, had been deleted. A restore whose nodes fetch their own shards said nothing either.

**Cause.** Such a backup is only a route through the log, so it did not know its volumes, and the check read those that it found. A review of the code found this.

**Fix.** Each chunk's head, and so each route, has the shard's floor. The check demands volumes that follow each other up to it, and `restore` warns if there are none.
`EvictedHistoryTest` failed before the fix.
