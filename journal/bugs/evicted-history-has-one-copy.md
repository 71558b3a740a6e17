# One lost object destroyed history that had left the nodes

**Found by** the developers, who had listed it as a limit.

**How it showed.** A piece of a volume was deleted or damaged. An alert said so, but with no backup or former archive its payments could never be read or refunded again.

**Cause.** The archive held each object once.

**Fix.** Each object has a [spare](../spare-volumes.md), which is written before its history leaves the nodes. The nodes mend either from the other.

**Test.** `ArchiveRepairTest.aLostObjectComesBackWithNoOtherArchive`, which was an expected failure for a piece. The tests and seeds that need lasting damage now destroy the spare too.

**Cost.** Old history takes twice the room in the archive, and twice the writes.
