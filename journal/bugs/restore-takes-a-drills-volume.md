# A restore took a drill's volume for the ledger's missing one

**Found by** an independent tester (a model), on real processes.

**How it showed.** A drill shared the ledger's archive, and evicted the same positions with other contents. The ledger's own volume and its spare were then lost. The restore exited with 0, and an old payment got 503 in the new cluster.

**Cause.** Without replaying a shard, a restore knew only its floor, and accepted any volumes that chained up to that.

**Fix.** From cluster version 9, each checkpoint lists its catalogue's volumes, and each chunk's head names the last one. A restore, a backup into the archive and `--verify` require those very volumes. A sum of all digests in each head was weighed. It cannot name what is missing, and matching it takes a search over every mix of two histories.

**Test.** `SpareLocationTest.aRestoreDoesNotTakeAnotherHistorysVolumeForItsOwn`.

**Cost.** About 20 bytes in each head, and as many for each volume in a checkpoint. Archives of earlier versions keep the old test, and so does a volume that another followed within one chunk, until the next checkpoint.
