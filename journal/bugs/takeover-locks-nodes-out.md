# A takeover made a folder that the nodes could not write to

**Found by** an independent tester, a model.

**How it showed.** `restore --take-over` ran as root, and the nodes as another user. They then waited for their archive, or archived nothing.

**Cause.** The command [begins the new cluster's archive](takeover-that-never-ran.md), and the folder was its own user's.

**Fix.** Whatever a restore makes in a directory archive gets the owner, the group and the permissions of the folder around it, as far as its user may give them. That covers its claims and the old history that it copies.
The nodes' own files do not inherit, since that would widen access to them.

A location that did not exist yet was still private to the owner of its parent, as a second tester's lead said. It now becomes like the old archive's directory. If there is none, a group that may write in the parent gets it too.

**Tests.** `RestorePurposeTest.aTakeoverLeavesItsFoldersToWhoeverHasTheArchive` and `aNewArchiveDirectoryIsLeftToWhoeverHadTheOldOne`, which both failed first.

**Cost.** None.
