# A fork passed unnoticed if the others had restarted

**Found by** the developers, who had [listed it](acknowledged-entry-dropped-unnoticed.md). It was shown in the simulation of one shard.

**How it showed.** After a restore that left no trace, the replica with the lost entries copied a checkpoint and dropped them, with no halt. They had added nothing to the journal.

**Cause.** What each member holds is known only in memory. After a restart, its trail of 8,192 hashes therefore began at the last checkpoint, and could end before the fork.

**Fix.** A trail reaches 8,192 entries beyond where the log ended at the start, since the member may have taken all of that.

**Not chosen.** Keeping and reporting the files whenever a trail falls short would also raise the alarm for a slow follower that needs two copies in a row.

**Test.** `TracelessRestoreTest.theForkIsNoticedThoughNobodyRemembersHowFarTheReplicaHadGot`, which failed first.

**Cost.** A manifest holds up to 2.6 MB for a member that went away just before a restart.

**What it left.** Such a fork still passed if its replica was over 8,192 entries behind when the snapshot was taken. [Landmarks](../landmarks.md) end that from cluster version 9
(`LaggingWitnessTest`). A fork still passes if every other replica has restarted, and it lies over 262,144 entries after their checkpoints.
