# Requests never read the spare of old history

**Found by** an independent tester (a model), on real processes.

**How it showed.** A piece of a volume was damaged in an archive that had gone read-only. Every read or refund of its payments got 503, though the spare beside it was sound.

**Cause.** A request read only the first copy, and waited for a repair, which must write.

**Fix.** It still reports the object, and then reads the spare, and the spare location after that. `status` no longer sends the operator straight to a backup.

**Test.** `SpareLocationTest.aRequestReadsASoundCopyThoughTheArchiveCannotBeMended`.

**Cost.** None.
