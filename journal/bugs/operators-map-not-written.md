# `cluster wait` could write no map, and say nothing

**Found by** the tester of the last fixes to recovery, a model, by reading.

**How it showed.** In a directory with nothing but `cluster.json`, the command succeeded and wrote no `cluster-map.json`, though the manual names it as the way to get one.

**Cause.** Only an earlier map or a node's directory counted as proof that the directory was this cluster's.

**Fix.** It is also this cluster's if the map came from the URLs in its `cluster.json`. A `cluster` command that keeps no map now says so.

**Test.** `OperatorsMapTest`.

**Cost.** None.
