# A spare that landed late broke the chain of chunks

**How it showed.** A restore was refused for a chunk that never existed, though `status` showed no problem.

**Cause.** A deposed leader's first copy was lost, another leader wrote a longer chunk under that name and died before its spare, and the next went on after it. The deposed leader's spare then landed, and readers prefer the spare.

**Fix.** No writer goes on after a chunk before that has a spare (`ChunkCopies.settle`). A spare is written only if its name is free, so the first to land decides, and every writer follows it.

**Not chosen.** Readers could take the copy whose successor exists. But the deposed leader may put its spare in place of the first copy before that successor is written, and the longer copy is then gone.

**Test.** `ArchiveRepairTest.aSpareThatLandsLateDoesNotReplaceAChunkThatTheLogHasGoneOnFrom`.

**Cost.** A leader reads one more head for each stretch when it surveys the archive.

**What remains.** If the right spare is lost too before the late write lands, the chain breaks as before, until the leader's check mends it from the replicas.
