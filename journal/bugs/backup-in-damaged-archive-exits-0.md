# A backup in a damaged archive exited with 0

**Found by** a developer, a model, by reading.

**How it showed.** With one bit changed in the body of a chunk, `backup` into the archive exited with 0, though no restore could pass that chunk. With
`--keep`, it would also have deleted the sound backups.

**Cause.** Planning reads only the heads of chunks and the sizes of files. The rest was read only with `--verify`, and only after pruning.

**Fix.** The command reads all that the backup needs before it writes it.

**Test.** `DamagedSourceTest.aBackupInTheArchiveIsRefusedIfTheLogThatItNeedsIsDamaged`.

**Cost.** A backup in the archive now takes as long as reading the ledger, where it took seconds at any size. The archive restores any time without
one.
