# Stray files stopped `restore`, `backup --keep` and a replica

**Found by** a tester, a model.

**How it showed.** macOS's `._NAME` companions passed for damaged backups, and for a checkpoint's second manifest. A file server's `@eaDir` ended `--keep` with a message that was only a path.

**Cause.** Listings went by a name's ending alone, and pruning deleted whatever it did not know. The JDK gives some failures no cause but their class, and others no path.

**Fix.** `Disk.list`, through which directories are listed, leaves such names out. Pruning deletes only files that a checkpoint could have. `FileFailures` words each failure as its path and its cause.
A fault in `cluster.json` had no cause either, so that file now has the reader of `node.json`, which gives the line or the field.

**Tests.** `VaultTest.whatOtherProgramsLeaveIsNeitherReadNorPruned`, `DurableStoreTest.aCheckpointIsRestoredThoughMacOsHasGivenEachFileACompanion` and `FileFailuresTest`.
