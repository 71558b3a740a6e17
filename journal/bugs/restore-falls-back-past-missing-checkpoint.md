# A restore went back past a missing checkpoint

**Found by** an independent tester, a model, on real processes.

**How it showed.** The checkpoints of an added shard were deleted. A takeover with no `--as-of` exited with 0, and restored the instant before that shard was added, without the 20 later payments.

**Cause.** The planner takes the latest time that all needed shards cover. It reported a log with no checkpoint only after an earlier stretch of the same lineage, and so missed an added shard's and a forced lineage's. It never reported a shard whose folder, or the end of whose log, was missing.

**Fix.** `RestorePlanner.missingAfter` accepts that time only if some needed shard's log ends there, each needed shard has a log and no stretch that can be restored only from later on, and no chunk or checkpoint is over 30 s later. Otherwise the command names what is missing, and the `--as-of` that accepts it. Refusing at any later record was rejected, since shards upload in turn and every restore under load would then need `--as-of`, which turns the other checks off.

**Test.** `PartialArchivesTest.theTimeBeforeAShardWasAddedIsNotTakenForTheLatest` and three cases of `RestorePlannerTest`, which failed first.

**Cost.** A restore after one shard was down, or lost as it was being added, takes a second command. A loss of the last 30 s of one log, or of the ends of all logs since their last checkpoints, still looks like a cluster that stopped then.
