# One empty listing made `--keep` delete every backup's files

**Found by** an independent tester, a model.

**How it showed.** A server answered one listing with 200 and no body. `backup --keep 48` emptied `payledger-files/`, and exited with 0.

**Cause.** With no backup listed, no file was needed.

**Fix.** Pruning believes a listing only if it has the backup that was just made. That backup is also read back after it is written.

**Test.** `PausedBackupTest.noFileIsDeletedOnTheWordOfAListingThatLacksTheNewBackup`.

**Cost.** One more read.
