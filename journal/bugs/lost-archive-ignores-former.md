# A lost archive's successor did not copy from the former one

**Found by** an independent tester, a model.

**How it showed.** The archive moved from A to B. B was lost, and the operator began again at C. Old history stayed at 503, though A
had every volume.

**Cause.** A move tried only a volume's catalogued location.

**Fix.** If that fails, it tries the location that the volume had been copied from.

**Test.** `ArchiveRepairTest.aLostArchivesSuccessorGetsTheOldHistoryFromTheFormerOne`.
