# A stale map let a shard that had served skip the archive

**Found by** a reader (a model), as a lead, and then shown in the simulation.

**How it showed.** A new shard's disks were put back to before it had slots. They elected a leader while the archive was down, although it held later entries of that shard.

**Cause.** Any election was exempt if the node's own map gave the shard no slots, and an old disk has an old map.

**Fix.** [Only a first election is exempt.](../three-answers.md)

**Test.** `NewShardElectionTest`, in which that case failed first. A cluster still grows while its archive is down.

**Cost.** A new shard that stops fully before it has slots now waits for the archive, as the others do.
