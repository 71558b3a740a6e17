# A restore misses an archive that was used during an outage

**Found by** an independent tester, a model. It is partly open.

**How it showed.** Archive A was down, so the cluster moved to B, and later back. It was lost before A had a new checkpoint. `restore` from A exited
with 0, as of the outage's start, though B had the rest.

**Cause.** A could not be given its note while it was down, and the note is dropped once the cluster is back.

**Fix.** If a shard's log goes on after a gap and has no checkpoint there, `restore` refuses unless it is given `--as-of`. It still cannot name B, and
sees nothing if A has had no chunk since. A note of arrival that names the former archive would mend the first. It was not built, since forced quorums
follow the same notes, and there was no time to run their simulations.

**Test.** `DamagedSourceTest.aRestoreDoesNotTakeTheTimeBeforeADamagedEndOfTheLogForTheLatest`, and `aRestoreLearnsOfAMoveThatLeftNoNote`, which is
expected to fail.

**Cost.** A restore just after any long outage of the archive needs the `--as-of` that it names.
