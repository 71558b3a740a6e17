# Beside a dead node, one slow clock stopped healing without a word

**Found by** an independent tester, a model.

**How it showed.** The leader of shard 0 was two hours behind. Once another node had been dead for 30 s, a dropped refund was not healed, and `status` blamed the right clock.

**Cause.** The cluster's time fell back on the node's own clock, by which healing chose its windows and measured its lag, and `status` judged the others.

**Fix.** Both go by the clock that fits [the last agreed time](../two-clocks.md). If nothing decides, `status` names the two clocks and blames neither.

**Tests.** `TwoClocksTest.theClustersTimeIsTheRightClocksOnBothNodes` and `ClusterStatusTest.blamesNeitherOfTwoClocksWhileNothingShowsWhichIsRight`.

**Cost.** None.
