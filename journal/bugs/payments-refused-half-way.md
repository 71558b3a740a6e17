# Payments were refused after they had reserved their keys

**Found by** a model, in the logs of 132 machines that had lost power.

**How it showed.** Of the failed payments that the nodes logged in the backlog, 40% had already reserved their key. Each retry did that step again.

**Cause.** A gateway refused any frame for a shard that lagged, whether it began work or finished it. A payment's first step never considered its second shard.

**Fix.** A write takes a place on both shards before its first step, and no frame of writes is refused for lag. See [the design](../bulkheads.md). The log of failed requests names the shard and the reason.

**Tests.** `RoutingTest.aWriteThatNeedsASlowShardIsRefusedBeforeItsFirstStepOrNotAtAll`, `aLeaderThatTakesNoNewWorkIsGivenFewSecondSteps` and `AdmittedWritesTest`.

**Cost.** Each write allocates one more small object. A write for a slow shard may wait two more seconds before it begins or gets 429.
