# A backup into the archive ignores the spares

**Found by** an independent tester, a model, after [the fix for other copies](spares-are-not-used-by-copies.md).

**How it showed.** One piece of old history was damaged, and its spare was sound. Every backup into the cluster's own archive exited with 4. It started no repair, and `status` stayed clean. Once, a backup elsewhere failed so too, while the archive was read-only.

**Cause.** The mending is in `CutRoutes.read`, which only a backup elsewhere calls, and which must write before it hands a piece over. In the archive, `Vault.faultsOfHistory` reads the first copies itself, and tells no node.

**Fix.** A backup or a restore counts an object as lacking only if both copies are bad. A backup into the archive also mends the first copy, if its user may write there.
A node that cannot mend an object sends a backup elsewhere its spare.

**Test.** `OldHistoryAtHandTest.aBackupIntoTheArchiveIsWholeThoughOnlyAPiecesSpareIsSound`, which was an expected failure. `ArchiveRepairTest.aBackupIsSentTheSpareOfAPieceThatCannotBeMended` covers the node's choice, but no test has a read-only archive.

**Cost.** A volume with a bad object is read up to three times.
