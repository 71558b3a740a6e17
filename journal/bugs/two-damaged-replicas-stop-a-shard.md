# Two replicas that could not start stopped a shard beside a sound one

**Found by** an independent tester, a model, while it tried to break the repair from the archive.

**How it showed.** All nodes restarted. Two replicas had a bad manifest or lacked a table, and there was no archive. Or each had a bad bit in the log after its checkpoint, with or without an archive.
The shard had no leader until an operator forced a quorum.

**Cause.** Only a leader rebuilt a replica, and a replica that cannot start has no vote with which to elect one. The repair from the archive needed the whole log to be sound.

**Fix.** Such a replica copies the state of a peer whose elections keep failing (`Rescue`). The peer may lack commits, so the rule is that of a copy from the archive: the replica's own log must hold the
copy's last entry, with the same hash and lineage, and be sound from there on. It then has all that it ever promised. Damaged log before that entry is given up, for a copy from either source.

We did not let it vote from its log alone. A sound replica that lags could then never be elected, and the others cannot lead.

**Tests.** `RepairTest.oneSoundReplicaMendsTwoThatCannotStart` and `replicasThatAreMendedByOneThatLagsKeepWhatItLacks`. Their control is `aReplicaThatLacksTheDamagedEntriesMendsNobody`.
`ComingBackTest.emptyDisksNeverFoundAGroupAndDamagedFilesAreLeftAlone` demanded no leader in just such a case. It now damages the log's last file, with the same checks, and its old case is a test that demands the repair.

**Cost.** A request for a manifest has a new form, which earlier releases refuse. The copy goes one chunk at a time, and needs room beside the old state. All replicas then have one origin.

**What is left.** Damage in the last file of the log, on a majority of the replicas, still needed a forced quorum, [until later](damage-in-the-last-log-file.md).

**The same rows damaged on every replica, with no archive,** stay an open bug (`StateRepairTest.aShardWithNoArchiveComesBackToo`). No copy of them is left, so these were only weighed.

| Idea | Why not |
|---|---|
| Replay the log | It has been dropped, in the test too |
| Find the flipped bit by the block's CRC | It would pass the test. But a disk spoils sectors, and about one spoiled block of 4 KiB in 130,000 would look like one flipped bit, and be "mended" into wrong rows |
| Take each block from a replica that has it sound | The replicas' files differ, so it would have to go by ranges of keys at one log index. That helps only where different rows are damaged, and is not built |
