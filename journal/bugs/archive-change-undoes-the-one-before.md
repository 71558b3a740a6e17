# A change of one setting of the archive undid the change before it

**Found by** an independent tester, a model.

**How it showed.** A move through one node and a new `restore_days` through another both got 200, and the archive was back where it had been.

**Cause.** The missing fields came from the answering node's own copy of the map.

**Fix.** They come from the map that is being changed.

**Tests.** `ArchiveIdentityTest.aChangeOfOneSettingLeavesTheOthersAsTheLatestMapHasThem`.

**Cost.** None.
