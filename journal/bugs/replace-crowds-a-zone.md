# `cluster replace` put two replicas in one zone

**Found by** an independent tester, a model.

**How it showed.** A node of zone b was replaced by another machine there, without `@b`, as the manual wrote the command. A shard got two replicas in
that zone, and stopped with it.

**Cause.** A node with no zone shares one with no other. Only a join with a token demanded a zone.

**Fix.** Every way of adding a node demands one if all the others have one, and `init` and `restore` take zones for all nodes or none. Giving the heir
the old node's zone was rejected as a guess.

**Test.** `ClusterMapTest.whereEveryNodeHasAZoneANewOneNeedsOneToo`, and `InitCommandTest.refusesWhatCouldNotWork`.

**Cost.** Such commands must now name the zone.
