# An old chunk of log had one copy, which was read back once

**How it showed.** A chunk was lost, or rotted in place, after the replicas had dropped its entries. Up to an hour of times could not be restored, and nothing noticed before a restore did.

**Cause.** The leader read each chunk once, and again only if its size or date changed. Nothing was left to mend an old one from.

**Fix.** [Each chunk has a spare](../spare-chunks.md), and the leader scrubs both copies of all the log in turn.

**Tests.** `ArchiveRepairTest.aLostChunkComesBackThoughNoReplicaHasItsLog`, which was an expected failure, and `eitherCopyOfAnOldChunkIsMendedFromTheOther`.

**Cost.** The log's PUTs and bytes double.
