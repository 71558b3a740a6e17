# A restore into the same archive did not check old history

**Found by** an independent tester, a model.

**How it showed.** With a piece of a volume missing, `restore --from A --archive A` named nothing and exited with 0.

**Cause.** Volumes were checked only by being copied.

**Fix.** [They are read in place](restore-exits-0-without-history.md).

**Test.** `DamagedSourceTest.aRestoreWritesNoClusterWithoutItsOldHistoryUnlessItIsToldTo`.

**Cost.** That fix's.
