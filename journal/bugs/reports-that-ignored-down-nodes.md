# Two reports that ignored nodes that were down

Both showed while the runbook's transcripts were recorded.

**`cluster wait`** printed "settled" and exited with 0 while nodes that held replicas were down. It read only the map and the nodes that answered, so a script could go on to stop a second node of the shard.
It now waits until each such node is back or has been rebuilt elsewhere, and follows the map meanwhile. Exiting with 1 was the other choice, but a node that merely restarts would then fail the script
(`DownNodesTest.waitEndsOnlyOnceADownNodeHoldsNoReplicaAndKeepsTheMapThatSaysSo`).

**`status`** called a dead region "leading" once a second region had died, since the map cannot change without a leader of shard 0. A region with no node up is now shown as down
(`ClusterStatusTest.aRegionWithNoNodeUpIsNotLeading`, `DownNodesTest.aRegionWithNoNodeUpNeitherLeadsNorFollows`).
