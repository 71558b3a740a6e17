# A forced quorum could not use the archived log without a checkpoint

**Found by** an independent tester (a model), on real processes.

**How it showed.** A survivor lacked 100 payments that the archive's log had. The archive had no checkpoint yet, as during the first upload after a restore
or an import, or its only checkpoint had a flipped bit. `force-quorum` refused until it was given `--archive none`, which lost all 100.

**Cause.** `Copies` could build the archive's state only from an archived checkpoint.

**Fix.** If that leaves the replica short of the log's end, it exports its own state, checks by the hash chain that the archived log continues it, and replays from
there. The replay checks its digests against the leader's, as before. The archive's checkpoint is still tried first, since it owes nothing to the survivor's disk.
This also gets past a damaged chunk that lies before the survivor's end.

**Test.** `ForcedArchiveTest.aReplicaAppliesTheLogToItsOwnStateIfNoCheckpointCanBeRead`.

**Cost.** One more comparison with the archive in each fetch.
