# A short unmount left a lasting gap

**Found by** an independent tester, a model.

**How it showed.** All nodes saw a bare mount point for 20 s, and those times could never be restored.

**Cause.** Uploads to the new archive in the mount point let every replica drop that log.

**Fix.** Such uploads are no longer made, and one that an unmount interrupts does not count. See [the design](../archive-identity.md).

**Tests.** `ArchiveIdentityTest.aShortUnmountLeavesNoGap`.

**Cost.** One more GET for each chunk.
