# The archived log is never checked while the nodes keep restarting

**Found by** an independent tester, a model, after [the fix for changes of leader](changes-of-leader-stop-the-log-check.md).

**How it showed.** One new chunk was lost, and a cluster's only node was restarted every 45 s. After 140 s the chunk was not mended, and `status` was clean. The node was then lost, and none of 129 acknowledged payments could be restored.

**Cause.** `LogCheck` outlasts a leadership, but not a process. Each process begins its minute anew.

**Open.** No fix was attempted, for lack of time. The tester suggests checking soon after a start, or going by the time of the noted reach.

**Test.** `ArchiveRepairTest.aLostChunkIsWrittenAgainThoughNoProcessLastsAMinute`, which is expected to fail.
