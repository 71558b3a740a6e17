# `--keep` deleted the last sound backup before `--verify` ran

**Found by** an independent tester, a model.

**How it showed.** With a later chunk of the log damaged, `backup --keep 1 --verify` into the archive exited with 1, and left only a backup that could
not be restored.

**Cause.** Pruning came before the new backup had been read.

**Fix.** [The new backup is read before it is written](backup-in-damaged-archive-exits-0.md), so a bad one never gets as far as pruning.

**Test.** `DamagedSourceTest.aBackupInTheArchiveIsRefusedIfTheLogThatItNeedsIsDamaged`.

**Cost.** That fix's.
