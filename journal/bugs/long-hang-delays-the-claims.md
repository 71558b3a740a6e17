# After a long hang, a node was slow to see a replaced mount

**Found by** a tester, a model.

**How it showed.** [The layer](../store-layer.md) spaced its attempts out after 256 that hung, to about 12 s apart after an hour. So the old nodes could pay on after a takeover that followed the remount.
If only some calls hung, each answer ended the spacing, and a node gained 12 threads a minute until it could start no more.

**Cause.** The only way to learn that a path answers again was to risk a thread, which cannot be ended.

**Fix.** A process can be killed where a thread cannot. Once a store has 64 threads in use, each attempt first runs `dd` or `ls` on its path (`Probe`), and goes on only when that has ended. The caller kills it on giving up.
So reads are still begun every 4 s, and leave nothing behind. For a hang that the probe does not meet, or a process that cannot be killed, `ThreadBudget` has a hard limit of 256 threads. Listings, which are all that
a node needs to see a claim, may use 512. A budget that has run out begins anew when the kernel's table of mounts changes.

| Option | Why not. These were reasoned out, and not built |
|---|---|
| A limit for each name | It bounds the threads, but that name is never tried on the new mount |
| Only watching the table of mounts | It misses a link that is swapped, and a server that answers new calls but not the old |
| Refusing payments at the limit | A long outage of the archive would stop payments |
| Making the calls themselves in a process | It needs a second JVM, or a second implementation of the store |

**Tests.** `GuardedStoreTest.aNewMountIsTriedAtOnceAfterALongHang`, `aFileThatHangsKeepsFewThreadsAndIsReadOnceItIsReplaced` and `writesThatHangUnforeseenLeaveThreadsForListings` failed first. Named pipes stand for the mount, and no real NFS server was tried.

**Cost.** While 64 threads hang, each call starts up to three processes, and a read is made twice.

**What remains.** If even killed processes stay, and the path is then mended with no change of the mounts and no answer to any old call, the node stays at its limit and `status` reports that it cannot reach the archive. Each try would then cost
something for good, so no bound is possible together with prompt tries.
