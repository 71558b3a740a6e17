# A dead node's replacement stayed uncompared for an hour

**Found by** a tester, a model, in two of five replacements. The churn drill met it too, and its author wrongly blamed a busy machine.

**How it showed.** `status` said that the new copy had yet to be compared, and `can-stop --wait` and `cluster wait` hung. In the drill, the loss of the shard's
third node 45 s later left only the copy and its source, so the shard refused requests. No answer was wrong.

**Cause.** The copy began its comparison while the dead node was still a holder. That was removed a moment later, so nobody was left out and the comparison counted as
whole. But three replicas had agreed, of the four that it began with, so the copy was not freed. The next comparison was due in an hour.

**Fix.** A copy begins again when a holder leaves. One that any comparison has left a copy begins the next after 10 s.

**Test.** `ReplicaComparisonTest.aCopyIsFreedThoughTheDeadReplicaThatItReplacesLeavesDuringTheComparison`. The retry after 10 s has no test of its own.

**Cost.** The first seconds of one comparison.
