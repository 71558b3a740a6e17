# The heir of a node that only takes callers took replicas

**Found by** an independent tester, a model, by reading.

**How it showed.** `cluster replace` of a node that had joined with `--no-replicas` added one that could be given replicas.

**Cause.** Only a token's admission records that a node takes none.

**Fix.** The change is refused, with the two steps that do it. An admission with no token was rejected, since the cluster removes admitted nodes by
itself.

**Test.** `ClusterMapTest.aNodeThatOnlyTakesCallersGetsNoHeirThatTakesReplicas`.

**Cost.** None.
