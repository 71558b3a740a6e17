# One dead node beside a new copy stopped a shard

**Found by** `payledger chaos`, and [listed as a limit](one-fault-outlasts-the-next.md).

**How it showed.** A replica had copied its leader's checkpoint, and the third died before the copy had been compared with it. The shard answered 503 until that node returned or an operator forced a quorum.

**Cause.** A copy confirms nothing, and a leader counted as a sole source only if every follower was known to be its copy.

**Fix.** It is now [a sole source](../a-sole-source.md) whenever only its copies answer, and serves once it has checked its rows. A copy still does not stand in for a replica that has had another answer.

**Tests.** `SoleSourceTest.aShardServesWithoutANodeWhileAnotherIsAnUncomparedCopy` and `itAlsoServesIfThatNodeIsSilent`. On real processes, `NewDiskTest` no longer skips itself after a slow start. In one run each with 400,000 payments, the shard served again after 1.1 s, and before the fix not within 60 s.

**Cost.** The shard still waits for that check, which grows with its size. Serving at once on the strength of the leader's last hourly comparison was rejected, since a row may have gone wrong since. A wrong row that the
check cannot find now reaches callers in this state, where the shard used to stop.
