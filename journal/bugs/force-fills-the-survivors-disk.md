# A forced quorum filled the survivor's disk, and never ended

**Found by** an independent tester (a model), on real processes.

**How it showed.** The survivor's disk was 63% full, and it lacked 20 archived payments. It downloaded the archive's checkpoint until the disk was full. The command never
ended, and a restart freed nothing.

**Cause.** Only copies from peers checked for room. The fallback to the replica's own state ran beside the failed download, the answer was written before the clean-up, and no start cleaned up.

**Fix.** A node checks for room before it downloads a checkpoint, for a forced quorum or a repair, by the rule for copies from peers. A survivor with no room applies the archived log to its own
state. It deletes its work before that, before it answers, and at a start.

**Not built.** Always starting from the replica's own state. That saves the download, but the archive's checkpoint also replaces rows that have gone bad.

**Tests.** Three in `ForcedArchiveTest`, from `itDoesSoTooIfItsDiskHasNoRoomForTheCheckpoint` on. No test has a repair without room.

**Cost.** None.
