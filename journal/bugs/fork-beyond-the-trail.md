# A fork passed unnoticed if the others had restarted

**Found by** the developers, who had [listed it](acknowledged-entry-dropped-unnoticed.md). It was shown in the simulation of one shard.

**How it showed.** After a restore that left no trace, the replica with the lost entries copied a checkpoint and dropped them, with no halt. They had added nothing to the journal.

**Cause.** What each member holds is known only in memory. After a restart, its trail of 8,192 hashes therefore began at the last checkpoint, and could end before the fork.

**Fix.** A trail reaches 8,192 entries beyond where the log ended at the start, since the member may have taken all of that.

**Not chosen.** Keeping and reporting the files whenever a trail falls short would also raise the alarm for a slow follower that needs two copies in a row.

**Test.** `TracelessRestoreTest.theForkIsNoticedThoughNobodyRemembersHowFarTheReplicaHadGot`, which failed first.

**Cost.** A manifest holds up to 2.6 MB for a member that went away just before a restart.

**What is left.** Such a fork still passes if it lies over 262,144 entries after a checkpoint, or if its replica was over 8,192 entries behind when the snapshot was taken.
`TrailTest.aForkIsNoticedByAMemberThatWasFarBehind` is expected to fail. We tried keeping every hash of an absent member, up to the manifest's limit. That test then passed, and a fork after 300,000 entries still did not show.
Each trail took 8.4 MB of heap, for each shard that a dead node holds, where a node plans on 4 MB for a whole replica. An ordinary death could then have exhausted its peers' heaps, so it was undone.
Two scripts with whole replicas did not show the bug: the replica halted in both, probably since the restart that stands in for a snapshot lengthens the trail or changes the term.
