# A copy of a wrong replica outvoted the sound one

**Found by** the developers, who admitted it in the manual. It is shown in the simulation of whole nodes.

**How it showed.** A leader had a wrong row, and a follower that had been away copied its checkpoint. When a write used the row, the two were a majority. The only sound replica was rebuilt from them.

**Cause.** Every replica had one vote, though a copy is no evidence for its source.

**Fix.** A replica that installs a checkpoint first stores its source's origin. Replicas of one origin count once, for digests, for answers and in the comparison of rows.
A comparison that finds all replicas alike makes each its own origin again, and a copy starts one as soon as it has caught up.

Checking the copy against the third replica before installing it would decide nothing more: if those two differ, there is no majority then either.

**Tests.** `DivergenceTest.aCopyOfAWrongLeaderDoesNotOutvoteTheSoundReplica`, and the audit's `ReplicaComparisonTest.aCopyAndItsSourceDoNotOutvoteTheThirdUntilAllThreeHaveMatched`.

**Cost.** Until the comparison ends, which takes hours on a large shard unless `verify` is run, answers wait for the third replica too. If that is the wrong one, it is not rebuilt by itself:
the shard stops once their digests differ, and an operator chooses. A replica has one more small file, which 0.4.0 ignores. A copy that 0.4.0 made is not known to be one.
