# The chart's hook let a pod stop whenever it failed

**Found by** an independent tester (a model).

**How it showed.** An upgrade gave `tuning` a field that the running release did not know. The `preStop` hook then failed in a second, and a pod stopped beside a dead
one. `javaOptions` that open a port did the same. Two lesser faults of the chart were found with it: a pod could not listen on an IPv6 address, and raising
`storage` failed the upgrade only after its ConfigMap had been applied.

**Cause.** A kubelet goes on however a hook ends. The hook read all of a node's settings only to learn its number, and ran with the node's Java options.

**Fix.** The hook asks again after any failure, reads only the number, and has options of its own. A removed node, or one that has held no replica, stops at once. The
chart's schema lists the fields of `tuning`. `--live` takes an IPv6 address without brackets. The chart refuses a change of storage before it applies anything, and says
how to make it.

**Tests.** `KubernetesTest`, and `PodFilesTest.theChartTakesExactlyTheTuningThatANodeDoes`.
