# A leader took another history in the archive for a gap

**Found by** an independent tester, a model.

**How it showed.** A disk went back during an outage of the archive, and the operator ran `skip-archive`. The archive returned 60,000 payments later. The shard served on, an archived payment read 404, and `status` listed no problem.

**Cause.** An entry before the latest checkpoint counted as held, with no hash compared. The shipper did compare it, and took a mismatch for log that had been dropped.

**Fix.** The log that a replica keeps for the archive is compared too, and a mismatch stops the shard.

**Test.** `OneHistoryTest.aRunningLeaderStopsIfItsArchiveHoldsAnEntryThatItLacks`, after checkpoints.

**Cost.** None. After an outage that outlasts the kept log, nothing is left to compare.
