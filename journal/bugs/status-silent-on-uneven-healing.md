# `status` was silent if shard 0's leader lacked the section that turns healing on

**Found by** a tester, a model, as a lead. The fixer, a model, confirmed it by reading.

**How it showed.** Only the leader of shard 0 reads the processor's events. If its `node.json` lacked the `stripe` or `healing` section that other nodes had, nothing was healed and nothing said so.

**Cause.** A node reports only the trouble of the lists that it has itself, and nothing compared the nodes.

**Fix.** Each node reports the names of its lists, and `status` names the nodes that lack one under `To do`. It is not listed as a problem, since a script that adds the section restarts
one node at a time, and waits for `status` to exit 0 after each. A node of 0.4.0 does not say, and is not named.

**Test.** `ClusterStatusTest.givingANodeTheEventListsThatOthersHealFromIsToBeDone`.

**Cost.** A few bytes in each node's report.
