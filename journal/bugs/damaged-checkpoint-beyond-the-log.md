# A force request was declined since a checkpoint was damaged after its replica had taken it

**Found by** seed 130052000271 of the losses that end in a restore.

**How it showed.** The survivor fetched a checkpoint that was two entries ahead of the archived log. That object was then damaged, and the force request was declined for a history that "cannot be compared".

**Cause.** The replica's log began after the archive's ended, and only that checkpoint showed that they were one. The check read it anew each time.

**Fix.** The node remembers such checkpoints, as it does the log's end.

**Test.** `ForcedArchiveTest.aCheckpointBeyondTheLogMayBeDamagedOnceTheReplicaHasTakenIt`.

**Cost.** None. After a restart the operator is still asked for `--prefer`.
