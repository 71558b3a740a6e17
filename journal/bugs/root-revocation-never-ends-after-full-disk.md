# The root key's revocation never ended after a full disk

**Found by** an independent tester, a model.

**How it showed.** One node's disk was full as the root key was revoked. The key stopped working, but a minute after the disk had room, the request still got 503 for want of that node's confirmation.

**Cause.** A node wrote its copy of the keys only when they changed, and dropped a write that failed.

**Fix.** It keeps what it could not write, and tries again at each of its polls of the keys.

**Test.** `ApiKeysTest.aRevocationThatCouldNotBeSavedIsSavedOnceTheDiskWorks`, which failed before.

**Cost.** A warning every second while that write fails.
