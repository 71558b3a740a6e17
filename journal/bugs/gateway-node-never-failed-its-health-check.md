# A node with no replica never failed its health check for stalls

**Who found it.** A developer (a model), in the logs of 132 machines.

**How it showed.** None of 132 failed checks was on a gateway node, though only those had callers.

**Cause.** A node compared itself with those that share its shards, and counted its age from its first replica.

**Fix.** One with no replica compares itself with the nodes that it pings in turn, and counts from when it listens.

**Test.** `SlowMachineTest.aNodeWithNoReplicaLosesItsCallersIfItKeepsStallingAlone`.

**What it cost.** Nothing that we measured.
