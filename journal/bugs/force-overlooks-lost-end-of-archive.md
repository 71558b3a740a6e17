# A forced quorum overlooked that the archive had lost its end

**Found by** an independent tester, a model, who tried to break [the notes of a log's reach](lost-end-of-archive-passes-for-a-stop.md).

**How it showed.** The last 80 s of a shard's archived log were missing, and all its disks. `restore` refused, but `force-quorum` exited with 0 and served without those payments.

**Cause.** Only the planner of restores read the note.

**Fix.** An order reads it too, and is refused as for a damaged last chunk. The operator puts the objects back, or gives `--archive none`.

**Test.** `ArchiveRepairTest.soDoesAnOrderToForceAQuorum`, which failed first.

**Cost.** One read for each order. A survivor that has the missing entries is refused as well. An election still compares only with the log that is there.
