# The archive showed no lag while a restore could get no further

**Found by** a tester (a model), by reading. It was then shown in the simulation.

**How it showed.** A shard withheld its answer to a write that no other replica could confirm. [No restore goes past such a write](restore-brings-back-unvouched-write.md), yet
`payledger_archive_lag_seconds` stayed near 0, and `status` listed no problem of the archive.

**Cause.** The lag was the age of the last entry that had been uploaded, and the log was still uploaded.

**Fix.** An upload counts only if it takes a restore further, or nothing holds that back. `status` names the reason.

**Test.** `UntriedRowsTest.aRestoreDoesNotBringBackSuchAWrite`.

**Cost.** None.
