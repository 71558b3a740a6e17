# A move of the archive, and a backup, ignored the spares

**Found by** an independent tester, a model, who tried to break [the spares](../spare-volumes.md).

**How it showed.** One piece of old history was damaged, and its spare was sound. A move of the archive then never ended, and that history got 503. Every backup lacked the piece, and exited with 4.

**Cause.** Only the periodic checks and the readers of history led to a mending, and only in the present archive.

**Fix.** Every copy of a volume between archives takes the source's spare for a bad object. A node checks each object before it gives that to a backup, and mends it first.

**Tests.** `ArchiveRepairTest.aMoveOfTheArchiveTakesTheSpareOfABadObject` and `OldHistoryAtHandTest.aBackupIsWholeThoughAPieceIsDamagedAndOnlyItsSpareIsSound`, which failed first.

**Cost.** A node reads each object of old history twice for the first backup that needs it.
