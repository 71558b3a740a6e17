# A restore exited with 0 though history was missing

**Found by** the manual, which stated it as a limit, and a developer, a model, by reading.

**How it showed.** With a damaged object of old history, `restore` named it and exited with 0. If the new cluster kept the same archive, the object
was not even read. With a damaged last chunk of the log, it warned and gave an earlier time as the latest.

**Cause.** Payments were meant to resume whatever was damaged, and that choice was made for the operator.

**Fix.** The command reads all old history. If any is bad, it writes no cluster unless it is given `--accept-missing-history`. What a backup recorded
as lacking when it was made is no news and cannot be had from there, so then the cluster is written and the exit code is 4. A damaged end of the log
is refused, with the `--as-of` that does without it.

**Test.** `DamagedSourceTest.aRestoreWritesNoClusterWithoutItsOldHistoryUnlessItIsToldTo` and
`aRestoreDoesNotTakeTheTimeBeforeADamagedEndOfTheLogForTheLatest`.

**Cost.** A restore into the same archive now reads all old history on one machine before it writes the cluster.
