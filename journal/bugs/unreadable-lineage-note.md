# A bad sector in a small note stopped a forced shard

**Found by** a review of the code, by a model.

**How it showed.** In the simulation, a survivor whose file `lineage` gave an I/O error stayed halted, though its log was sound. If its log was damaged too, it told its peers that it had never been forced.

**Cause.** `ReplicaDirectory.lineage` allowed for a bad checksum, and not for a failed read.

**Fix.** Both now mean that the quorum was forced at an unknown time, and the note is written again from the log.

**Tests.** `DamagedLineageTest.aBadSectorInTheNoteOfTheLineageIsMendedFromTheLog` and `aSurvivorThatCanReadNeitherItsLogNorThatNoteHelpsNobodyToLead`.

**Cost.** None.
