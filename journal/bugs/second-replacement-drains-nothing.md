# Replacing a replacement that never started left the original node in the cluster

**Found by** the tester of operations, a model, by reading. It is shown on the map in a test.

**How it showed.** Node 3 was to replace node 2, and never started. Node 4 was given to replace node 3. Once that started, node 3 was removed, and node 2 stayed.

**Cause.** A node that starts drained only the node that it names.

**Fix.** If that one never started, it also drains the node which that one names, and takes its place.

**Test.** `ClusterMapTest.aNodeThatStandsInForAReplacementThatNeverStartedRelievesTheOriginal`.

**Cost.** None.
