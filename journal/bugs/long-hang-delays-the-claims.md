# After a long hang, a node is slow to see a replaced mount

**Found by** a tester. It is open.

**How it shows.** [The layer](../store-layer.md) spaces its attempts out after 256 that hang, by 20 ms for each. By calculation they are about 12 s apart after an hour, which is as long as a takeover watches. So a takeover
just after the remount may see no upload, and the old nodes pay until their next attempt. A node with six shards had 656 threads after 15 minutes.

If only some calls hang, each answer ends the spacing, and that node gained 12 threads a minute. With a limit on its threads, it went on paying, but never read the archive again, and paid on after a takeover.

**Why it is open.** A call to a dead mount keeps its thread, so trying every 4 s would take 21,600 threads a day. No other way was tried.

**Test.** `GuardedStoreTest.aNewMountIsTriedAtOnceAfterALongHang`.
