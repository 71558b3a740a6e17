# A forced quorum skipped a sound archive

**Found by** an independent tester, a model.

**How it showed.** The survivor stalled for 4.3 s, or crashed, during `force-quorum`. The command exited with 0, and 20 archived payments were gone.

**Cause.** The command took 4 s of silence for a lost archive. The node also skipped the archive if its replica was still opening after 5 s.

**Fix.** The node declines an order until its replica has all that the archive holds. The command asks each new process again, and fails after a minute of silence. See [the design](../forcing-and-the-archive.md).

**Tests.** `ForcedArchiveTest.theNodeDeclinesAnOrderUntilItsReplicaHasFetchedTheArchive`, `ArchiveCopiesTest.itTakesNeitherSilenceNorAnEarlierAnswerForConsent` and `itAsksANodeThatHasRestartedAgain`.

**Cost.** A survivor that keeps crashing must live long enough to read the archive.
