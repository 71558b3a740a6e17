# Two quick restarts of a shard's nodes made captures wait for an operator

It was found by seed 90003000832 of the whole nodes, on 603e0c56, so 0.7.0 has it. Once the traffic captured more holds, 2 of 100 seeds showed it.

**How it showed.** A shard's processes stop, start, and stop again within about a second. No machine reboots, but captures of earlier holds get 503 until `cluster advance-time`. No answer is wrong.
The second stop need not be of all the nodes. In one seed the third replica kept running, but was cut off and never heard of the new stopwatch.

**Cause.** The leader after the first stop begins a new run of the stopwatch, and the nodes save it up to 100 ms later. In both seeds a run was 30 ms old or less when all who knew it died, so nothing measured the second stop.

**Fix.** The first entry of a run already says what the run before it read at that moment. A replica that applies the entry keeps that offset, so whatever measures the earlier run measures the later one too,
through up to 16 runs. No format changes, and the measure still only bars late captures and ends no hold. Saving a new run before its first entry was not chosen: it puts a sync into the election, and only the leader's machine would have it.

**What remains.** If a checkpoint covers that entry before any node has saved the run, the restarted replicas do not apply it again, and captures wait as before. No seed has shown that.

**Tests.** `LedgerTimeTest.twoQuickRestartsOfAllNodesNeedNoOperator`, `LedgerTimeTest.aStopAfterQuickRestartsIsMeasuredThoughTheClocksGoBack` and `TimekeeperTest.aRunThatThisReplicaMissedIsMeasuredByTheOneBeforeIt`.
