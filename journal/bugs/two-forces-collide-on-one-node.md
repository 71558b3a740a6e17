# Two `force-quorum` commands on one node collided

**Found by** an independent tester (a model).

**How it showed.** Commands for two shards ran at once on one node. One failed with "ordered-start.draft: No such file or directory", and its shard was not forced.

**Cause.** Each notes the node's start in one file, by way of a draft with a fixed name. The first renamed the draft away under the second. Their other files belong to one shard each.

**Fix.** Each command has a draft of its own. A second command for the same shard would collide on those other files, and be told to restore a backup, so a lock for each shard now refuses it.

**Test.** `ForceRequestsTest.commandsForDifferentShardsMayRunAtOnce`, and `aSecondCommandForTheSameShardIsRefusedUntilTheFirstHasEnded`.
