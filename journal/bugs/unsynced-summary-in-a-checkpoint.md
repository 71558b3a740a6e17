# A checkpoint counted on a summary that was never synced

**Fixed.** Found by seed 152000194 of the simulation. No release had it.

**How it showed.** A node was killed after it had written a summary of keys, and before it synced it. The file was whole in the page cache, so the next start used it, and linked it into a checkpoint. A loss of power then cut the
file short. The checkpoint was damaged, so the replica had to be rebuilt from its peers.

**The cause.** A run is used only if a manifest lists it, which proves that it was synced. Summaries are found by listing the directory, which proves nothing.

**The fix.** A store syncs each summary that it finds as it opens or is restored, and deletes one that cannot be synced. The only other files that are found without a manifest are the runs' outlines, which have a checksum, are in no checkpoint, and are made again if they fail it.

**Test.** `SealTest.aSummaryThatAKilledProcessNeverSyncedIsDurableOnceACheckpointHasIt`.
