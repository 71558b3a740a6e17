# A backup into the archive ignores the spares

**Found by** an independent tester, a model, after [the fix for other copies](spares-are-not-used-by-copies.md).

**How it showed.** One piece of old history was damaged, and its spare was sound. Every backup into the cluster's own archive exited with 4. It started no repair, and `status` stayed clean. Once, a backup elsewhere failed so too, while the archive was read-only.

**Cause.** The mending is in `CutRoutes.read`, which only a backup elsewhere calls, and which must write before it hands a piece over. In the archive, `Vault.faultsOfHistory` reads the first copies itself, and tells no node.

**Open.** No fix was attempted, for lack of time.

**Test.** `OldHistoryAtHandTest.aBackupIntoTheArchiveIsWholeThoughOnlyAPiecesSpareIsSound`, which is expected to fail. The read-only case has none.
