# A restore misses an archive that was used during an outage

**Found by** an independent tester, a model. It is partly open.

**How it showed.** Archive A was down, so the cluster moved to B, and later back. It was lost before A had a new checkpoint. `restore` from A exited
with 0, as of the outage's start, though B had the rest.

**Cause.** A could not be given its note while it was down, and the note was dropped once the cluster was back.

**Fix.** The note is now written as soon as the cluster comes back, so `restore` names B. Without `--as-of`, it also refuses if a shard's log goes on
after a gap and has no checkpoint there. If A never gets the note or a later chunk, it holds no trace of B, and that case stays open.

**Test.** `DamagedSourceTest.aRestoreDoesNotTakeTheTimeBeforeADamagedEndOfTheLogForTheLatest`, and `aRestoreLearnsOfAMoveThatLeftNoNote`, which is
expected to fail.

**Cost.** A restore just after any long outage of the archive needs the `--as-of` that it names.
