# Cancelling `import finish` handed the ledger over without its last file

**Found by** an independent tester (a model), on real processes.

**How it showed.** `finish --file 3` waited for a late file. The operator cancelled it as the manual said, by running `finish --file 2`. That exited with 0, and the nodes served without file 3, for good.

**Cause.** The importer refused an earlier number only if a later file existed already.

**Fix.** `finish --cancel` cancels, also a `finish` of file 1. A number below that of the last request only cancels too, so 0.8.0's procedure is safe. That holds even if the last request has been answered meanwhile, and for a cancellation that was itself interrupted.

**Test.** `CutOverTest.aFinishThatWaitsForALateFileIsCancelled`.

**Cost.** After a mistyped number, the right one must be given twice.

**A gap in the fix.** A second tester, a model, cancelled by an earlier file's number while the archive was away, and repeated the command as its message said. That handed the import
over. A cancel now stands until it has been refused (`CutOverTest.aCancelThatCouldNotReadTheArchiveStandsWhenItsCommandIsRepeated`).
