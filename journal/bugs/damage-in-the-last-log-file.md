# Damage in the last log file of two replicas stopped a shard

**Found by** the developers, who had listed it as a known issue and judged that nothing could show what those replicas had promised.

**How it showed.** Two replicas started with one bad bit in their last log file, beside a sound one. The shard elected nobody.

**Cause.** A damaged log was given up only by whole files, since only a file's first batch stated the term and the vote.

**Fix.** Each batch of entries now states them too, in a record that every release reads. An entry's hash covers all before it. So if the last entry of [a peer's state](two-damaged-replicas-stop-a-shard.md)
lies after the last bad batch, the rest of the log is all that the replica has promised. `SoundTail` copies that into a new file under the same serial, and only then are the old files deleted.

**Tests.** `RepairTest.oneSoundReplicaMendsTwoWhoseLastLogFileIsDamaged`, `RepairTest.theyKeepTheLaterEntriesThatItLacks` and `LogTest.aSalvagedLogHasItsLastStateAndEveryEntryFromTheCopysOn`.

**Cost.** A few dozen bytes in each batch, which is padded to a page anyway. It was not timed.

**What is left.** A forced quorum is still needed if the sound replica lacks the damaged entries, since nobody then has them. So it is if the disk cannot read the sector at all, or if the damage is in the
batch that opens that entry's file, which alone says whose log it is. Our first version took that from an earlier file. Two tests demand that such a replica stays as it is, and we kept them.
