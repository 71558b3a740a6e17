# A restore overlooked the log of an added shard

**Found by** an independent tester, a model.

**How it showed.** Shard 0's uploads failed, and a shard that was then added archived for 40 s more. `restore --take-over` exited with 0, restored
one shard, and named nothing as missing.

**Cause.** The planner surveyed only the shards of which an earlier shard's log told.

**Fix.** Every shard that has a folder counts towards the time until which the ledger ran, so the command refuses and names the `--as-of` that accepts the loss.

**Test.** `RestorePlannerTest.aShardOfWhichNoOtherLogTellsShowsThatTheLedgerWentOn`, which failed first.
