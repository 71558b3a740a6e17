# A mistyped node could not be drained beside a dead one

**Found by** an independent tester, a model, by reading.

**How it showed.** In a cluster of three with one dead, a replacement with a wrong address could not be drained, since that "would leave fewer than 3
active nodes".

**Cause.** The check counted what would be left, though a node that has never started takes nothing away.

**Fix.** Such a node can always be drained.

**Test.** `ClusterMapTest.aMistypedNodeCanBeDrainedBesideADeadOne`.

**Cost.** None.
