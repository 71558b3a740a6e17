# An archive that had lost its end passed for that of a cluster which had stopped

**Found by** the developers, who had listed it as a limit.

**How it showed.** With 25 s gone from the end of one shard's log, or up to an hour from all, `restore` exited with 0 at the earlier time.

**Cause.** Only another shard's log or a checkpoint showed that the ledger had gone on, and logs could end 30 s apart, to allow for a change of leader.

**Fix.** They may end 10 s apart, which is what the loss of every node may cost. Each leader also notes once a minute, in an object beside the log, how far that reaches.

**Not chosen.** A note with each chunk would shorten the minute to 4 s, and double the archive's writes.

**Tests.** `RestorePlannerTest.aLogThatLacksItsLastFewUploadsIsNamed`, which was an expected failure, and `ArchiveRepairTest.aRestoreNoticesThatEveryLogHasLostItsEnd`, which failed first.

**Cost.** A PUT a minute for each shard. A cluster that died while a shard had had no leader for over 10 s needs the `--as-of` that the command offers.

**What is left, and why no fix is possible.** Take an archive that is put back as a whole to a time T, and that of a cluster which died at T. They are the same byte for byte, whatever nodes write there, and the nodes are gone in both.
`restore` must go on for the second, so it does for the first. The date does not help, since a cluster may have been down for any time. Only a backup elsewhere can tell, and only if it is the source that is named.
`ArchiveRepairTest.aRestoreNoticesThatTheWholeArchiveWentBackInTime` is expected to fail.
