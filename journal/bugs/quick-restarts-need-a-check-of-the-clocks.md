# Two quick restarts of a shard's nodes make captures wait for an operator

**Open.** It was found by seed 90003000832 of the whole nodes, on 603e0c56.

**How it shows.** All of a shard's processes stop, start, and stop again within about a second. No machine reboots, but captures of earlier holds get 503 until `cluster advance-time`. No answer is wrong.

**Cause.** The leader after the first stop begins a new stopwatch, and the nodes save it only a moment later. So nothing measures the second stop.

**What might fix it.** A leader could save a new stopwatch before its first entry, which puts a sync into each such election. This was not tried.

**Test.** `LedgerTimeTest.twoQuickRestartsOfAllNodesNeedNoOperator`, which is expected to fail.
