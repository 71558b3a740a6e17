# A takeover from a backup that named no archive stopped nothing

**Found by** an independent tester of the fix for takeovers, a model.

**How it showed.** The cluster got its archive after the backup. A takeover from that backup exited with 0 beside the live
cluster, and an account paid out on both.

**Cause.** Having nowhere to claim counted as success.

**Fix.** It is refused as an archive that cannot be claimed is, and `--old-cluster-is-gone` goes on.

**Test.** `RestorePurposeTest.aBackupThatNamesNoArchiveTakesOverOnlyOnTheOperatorsWord`. Only the tester's script was seen to fail
without the fix.

**A second case.** Another tester, a model, took over from a cluster that had turned its archive off, and both paid. That is
refused in the same way (`TakeOverTest.aClusterThatTurnedItsArchiveOffCannotBeStopped`).
