# Damage to the archived log was noticed only by a restore

**Found by** reading the design.

**How it showed.** One bad chunk spoiled every later time until the next hourly checkpoint, and nothing said so.

**Cause.** Nothing read the log back.

**Fix.** Once a minute, a leader lists the latest checkpoint's files and the log after it, and reads each chunk that is new or has changed. It writes a bad chunk again from the replicas' log. If it cannot, it reports that and has a checkpoint uploaded at once. A damaged checkpoint no longer stops pruning, and only keeps the files that it might need.

**Tests.** `ArchiveRepairTest.aBadChunkIsWrittenAgain` and `damageThatTheLogCannotRepairIsReportedUntilANewCheckpointPassesIt`.

**Cost.** One more GET for each chunk, and five requests a minute for each shard. Damage before the latest checkpoint, and rot that changes neither size nor date after the first reading, are still found only by a restore or `backup --verify`.
