# A replica that its own checks convict does not give way

**Found by** the tester of the sole source, a model. **It is open.**

**How it showed.** Node 0 had one wrong row, and node 2 was a new copy of node 1. With all three up, the shard served nothing for the 100 s that it was watched, since no majority had said which was right. Node 0 had itself logged a wrong sum, and that its rows contradict its journal.

**Cause.** A new copy does not count as a second witness beside its source, and a replica's findings about itself do not settle a difference of digests.

**Proposed fix.** A replica that its own checks convict gives way, and is rebuilt. There was no time to make it and test it again.

**Test.** `DivergenceTest.aReplicaWithAFindingOfItsOwnGivesWayToACopyAndItsSource`, a known issue.
