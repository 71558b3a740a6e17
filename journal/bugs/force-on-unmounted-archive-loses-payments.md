# A forced quorum took an unmounted archive for an empty one

**Found by** an independent tester, a model.

**How it showed.** The survivor saw a bare mount point. The command exited with 0 and no word of the archive.

**Cause.** "No checkpoint found" counted as success.

**Fix.** The archive must have the map's identity, and some log of the shard unless that is new. The command always prints where it looked and how far that reaches. See [the design](../forcing-and-the-archive.md).

**Tests.** `ForcedArchiveTest.anEmptyArchiveIsNotTakenForNone`.

**Cost.** A shard that has never shipped, as in a cluster that never started, needs `--archive none`.
