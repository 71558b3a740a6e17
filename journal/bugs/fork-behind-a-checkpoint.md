# A checkpoint from another history replaced acknowledged payments unnoticed

**Found by** the developers, who admitted it in the journal. It was shown in the simulation of one shard, and has not been run on real processes.

**How it showed.** After [a restore that left no trace](restore-without-trace.md), a shard went on in the same term as the history that it had lost, and took checkpoints. The replica with the lost
entries returned, copied a checkpoint and discarded them, where it should have halted.

**Cause.** A checkpoint's manifest lists only where each term began, and the hashes of the entries are gone with the log.

**Fix.** Before a copy is installed, the replica looks up its own last journal record in the copied journal (`StateMachine.ending`). The journal only grows and its records hold their times, so
another history has something else there, and the replica halts. This also covers forks that are older than the manifest's list of terms.

Keeping hashes in the manifest was dropped: all of them grow for ever, and a sample misses a short fork.

**Tests.** `TracelessRestoreTest.aForkWithinOneTermThatIsBehindACheckpointHaltsTheReplicaThatKnowsBetter` and `DurableStoreTest.aCheckpointsJournalCanBeReadWhereItLies`.

**Cost.** Two reads for each copied checkpoint. It missed a fork that added nothing to the journal, and one on a replica whose own last record was damaged, [until 0.7.0](acknowledged-entry-dropped-unnoticed.md).
