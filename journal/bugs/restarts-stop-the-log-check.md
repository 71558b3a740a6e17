# The archived log is never checked while the nodes keep restarting

**Found by** an independent tester, a model, after [the fix for changes of leader](changes-of-leader-stop-the-log-check.md).

**How it showed.** One new chunk was lost, and a cluster's only node was restarted every 45 s. After 140 s the chunk was not mended, and `status` was clean. The node was then lost, and none of 129 acknowledged payments could be restored.

**Cause.** `LogCheck` outlasts a leadership, but not a process. Each process begins its minute anew.

**Fix.** [Each chunk has a spare](../spare-chunks.md), which a restore reads in its place, so no check has to come first.

**What failed.** In a trial, merely starting the check sooner passed this test and broke two sound ones.

**What is left.** If both copies are lost while no process lasts a minute, nothing notices until one does.

**Test.** `ArchiveRepairTest.aLostChunkIsReadFromItsSpareWhileNoProcessLastsAMinuteAndComesBackLater`, which was an expected failure.
