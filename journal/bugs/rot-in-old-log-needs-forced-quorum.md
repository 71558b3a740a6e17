# A bad bit in old log on two replicas left a shard with no leader

**Found by** an independent tester, a model.

**How it showed.** Two replicas each had one flipped bit in their oldest log file, and all three nodes rebooted. The two waited for a majority to take them back, and only a forced quorum could end that. No entry was lost.

**Cause.** A start read every file of the log, and took damage to any of them for a loss. That included files which only a lagging follower could still have wanted.

**Fix.** Every file restates the term and the vote, so a log is whole from any file on. A start now deletes the files up to the damage, if the rest is sound and holds all that follows the checkpoint.
A file that cannot be read is given up only once that has lasted and no peer could rebuild the replica, since a disk may fail its reads for a moment.

**Tests.** `RepairTest.damageToOldLogOnTwoReplicasIsLeftBehindAtAStart`. Its control is `damageToLogThatNoCheckpointCoversIsKept`.

**Cost.** A follower that lacks that old log gets a checkpoint instead. Damage after the checkpoint [needs a copy of the state](two-damaged-replicas-stop-a-shard.md).
