# A leader takes another history in the archive for a gap

**Found by** an independent tester, a model. It is open.

**How it shows.** A disk goes back during an outage of the archive, and the operator runs `skip-archive`. The archive returns 60,000 payments later. The shard serves on, an archived payment reads 404, and `status` lists only a gap.

**Cause.** The outage has outlasted the log that the nodes keep for the archive, so the leader has no hash to compare with the archive's last.

**Tried.** Comparing the shelved log too changed nothing, since that had gone as well, so it was undone. A chunk's head has a journal position, but that may be from later than its time, so the journal proves nothing either.

**Left to try.** Each checkpoint could carry the hashes that follow the last shipped entry, as it does for a member that is away.

**Test.** `OneHistoryTest.aLeaderNoticesAnotherHistoryAfterAnOutageThatOutlastsItsLog`, which is expected to fail.
