# One node's bare mount point became the cluster's archive

**Found by** an independent tester, a model.

**How it showed.** Shard 0's leader lacked the mount at the first start, or at `finalize`. The others were blamed, and mounting the share then stopped all shipping.

**Cause.** Our first version of [the identity](../archive-identity.md) recorded whatever that leader saw.

**Fix.** Any of shard 0's nodes records an identity, but only one that most of them see. Until then a split is a listed problem. A node that ran before `finalize` begins no archive by itself.

**Tests.** `ArchiveIdentityTest.aLeadersBareMountPointDoesNotBecomeANewArchive`.

**Cost.** None.
