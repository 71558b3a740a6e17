# The check of the archived log missed short-lived processes and read errors

**Found by** a developer (a model). Two earlier entries left these open: [restarts](restarts-stop-the-log-check.md) and [read errors](unreadable-chunk-copy-is-never-mended.md).

**How it showed.** A chunk with no sound copy was not written again if no process lasted a minute, or if one copy gave a read error. A restore could not pass it, and `status` was clean.

**Cause.** Each process began its minute anew. And a read error was always taken for an outage.

**Fix.** The minute runs from the last check that the archive records, which each check already noted there. A chunk counts as damaged if no copy can be read in three tries, between which the store answers another read.
It is then written again from the replicas' log, or reported until a new checkpoint has passed it.

**Tests.** `ArchiveRepairTest.aChunkThatIsLostInBothCopiesIsWrittenAgainThoughNoProcessLastsAMinute` and `soIsOneWithACopyThatGivesAReadErrorAndAnotherThatIsLost`, which failed first.

**Cost.** One more read for each shard and process.

**What is left.** Damage is still found up to a minute late. That includes [a late spare](late-spare-replaces-a-chunk.md) that lands after the right one was lost.
