# The archived log was never checked while the lead kept changing

**Found by** an independent tester, a model.

**How it showed.** A leader stumbled every 40 s. A lost chunk was not written again for three minutes, `status` was clean, and nothing after it could be restored.

**Cause.** Each leadership began [the check's](archived-log-damage-goes-unnoticed.md) minute anew.

**Fix.** A node keeps the check, with its time and what it has read, for as long as it holds the replica.

**Test.** `ArchiveRepairTest.aBadChunkIsWrittenAgainThoughNoLeaderLastsAMinute`, which failed first.

**Cost.** A node that leads again may read the log back at once.
