# On NFS, a node missed the first claim for up to a minute

**Found by** a tester, with a library that caches missing names as nfs(5) describes. One key paid on two clusters.

**Cause.** `claims/` exists only from the first claim, and the client remembered that it was missing.

**Fix.** Before it calls a name absent, `DirectoryStore` opens each folder on the way to it, which revalidates them. Making `claims/` in advance would have left existing archives, `moves/` and `revoked/` exposed. An absent name costs a few more calls.

**Test.** Only the tester's preloaded library shows it, since the suite has no NFS client. No real share was mounted.
