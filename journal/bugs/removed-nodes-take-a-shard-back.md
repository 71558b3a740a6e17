# Removed nodes that started from old disks took a shard back

**Found by** an independent tester (a model), from a reading of the code.

**How it showed.** With no archive, three drained nodes started from snapshots while the shard's present nodes had no leader. They elected in their old group, though they
then held the map that had removed them. Their leader wrote them back into the map, the sound replicas halted, and money was spent again.

**Cause.** A replica that the map has elsewhere runs on, since a forced quorum can set the map back. For the same reason a leader adds its voters to the map.

**Fix.** A log is a former one if the map lacks most of its voters, and no forced quorum can explain that. Such a replica counts for no majority, and its leader changes
nothing in the map. A force request on it still works.

**What is left.** Until the map reaches them, nothing but an archive tells such nodes from a cluster that has lost power. They then answer whoever still calls them
(`RemovedNodesTest.theyElectNobodyWhileTheyAreCutOffFromEveryPresentNode`).

**Why no rule can end that.** Take a copy of all three disks at one moment. In one history the machines lose power at that moment, and start later. In the other the cluster grows and drains them, and they start
from those copies at the same later time, out of reach of every node that was added. The disks, the empty memory, the clocks and every message are the same. The manual promises that the first serves with no operator.

| Attempt | Result |
|---|---|
| A removed node erases or marks its disk | The copy is from before that |
| It leaves a mark outside its data, beside the freshness marker | That is in memory, and a start from a copy follows a reboot. A mark on any other disk is copied too, or is missing on a new machine, as it is in the first history |
| The old nodes ask the later ones first | Their map has none. Those call them twice a second, and [are waited for](../indistinguishable-histories.md#lost-nodes-that-return-with-their-data), but here none gets through |
| A removal changes the peer secret or the keys | The three still share the old secret, and still accept the old keys |
| Wait for an operator after a long stop | A drain takes seconds on a small shard, so no limit is short enough. It would also end the promise above for every cluster with no archive |
| Keep one founder for ever | Its old disk is as good as the others' |
| Callers bring the latest map version that they have seen | It protects only a caller that has reached a later node, and has not restarted since |

An archive is the one witness outside those disks, and with one they do not elect.

**Tests.** `RemovedNodesTest`, and `BelongingTest` for each case.

**A second reading** tried to break the argument at its two premises, and failed. A lease that the old nodes must renew among themselves lapses in both histories. A wait for the later nodes' calls must end in the
first history, and the cut outlasts it in the second. Only a witness that is not put back with the disks tells them apart, and a cluster with no archive has none.
