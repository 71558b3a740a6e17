# A replica that its own checks convict does not give way

**Found by** the tester of the sole source, a model. **It is open.**

**How it showed.** Node 0 had one wrong row, and node 2 was a new copy of node 1. With all three up, the shard served nothing for the 100 s that it was watched, since no majority had said which was right. Node 0 had itself logged a wrong sum, and that its rows contradict its journal.

Another model planted one wrong row in the memory of a leader and its new copy. A transfer spent it, unanswered, during the leader's check, and a checkpoint wrote it to the files. Alone, the leader refused only that account. Once the sound third replica returned, the shard gave 503 for the 75 s that it was watched, though both others had convicted themselves. In another run the leader reopened its store and its copy kept the wrong row, so the shard gave 503 for the 18 s that it was watched with the third dead.

**Cause.** A new copy does not count as a second witness beside its source, and a replica's findings about itself do not settle a difference of digests. A copy of a sole source checks no memory.

**Proposed fix.** A replica that its own checks convict gives way, and is rebuilt. There was no time to make it and test it again.

**Test.** `DivergenceTest.aReplicaWithAFindingOfItsOwnGivesWayToACopyAndItsSource`, a known issue. It covers the first case, with the finding given as the audit gives one.
