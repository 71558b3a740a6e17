# A takeover that was killed just before its fence could not be repeated

**Found by** an independent tester (a model).

**How it showed.** The second run said that the location held several clusters' histories. The other one was the first run's empty folder.

**Cause.** A takeover begins the new archive before it fences, and a cluster that never ran was passed over only if a fence named it.

**Fix.** A folder with no log, no backup and no note of an election is passed over, with `--as-of` too.

**Test.** `RestorePurposeTest.aTakeoverThatWasKilledBeforeItsFenceCanBeRepeated`, which failed first.

**Cost.** None.
