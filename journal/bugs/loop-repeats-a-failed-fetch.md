# A replica's loop waited for a disk that had just failed a fetch

**Found by** the whole-node simulation.

**How it showed.** A worker failed to read an entry's row. The loop then read the same sector, and every shard on that loop waited for the disk.

**Cause.** A fetch dropped its failure, and left the loop to meet it again.

**Fix.** The worker tries twice, so that an error which passes still halts nobody. If both fail, the next read of that place gets the same failure at once.

**Tests.** `SealTest.theOwnerDoesNotWaitForADiskThatHasJustFailedAFetch`, and its control after it.

**What is left.** A replica that is short of memory can still [lose a fetched page](leader-trusts-crowded-cache.md) before it has used it.
