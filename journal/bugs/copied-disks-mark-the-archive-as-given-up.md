# Copied disks marked the ledger's archive as given up

**Found by** a reader (a model), as a lead, and then shown in the simulation.

**How it showed.** Old copies of the nodes' disks started with `skip-archive`, and were given another archive. Once they could reach the first one, they left a note there that the cluster had moved. The ledger's own nodes, a
forced quorum and a restore all follow such a note. A `restore --copy` has its own id and folder, so it cannot do this.

**Cause.** `Farewell` checked only the archive's identity, which a copy of the disks shares.

**Fix.** A node leaves the note only while it has a replica that has caught up, and none of those lacks the archive's end.

**Test.** `RolledBackDisksTest.disksThatLackAnArchivesEndLeaveNoNoteThatItWasGivenUp`, which failed first.

**Cost.** One survey of the former archive for each such replica.
