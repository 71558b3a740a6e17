# An outage left a gap long before 1 GiB of log

**Found by** an independent tester, a model.

**How it showed.** 60,000 single transfers during an outage left a gap, on a node with 128 MB of heap and 12 replicas.

**Cause.** Each entry of the log has an index in the heap, so the log that was kept for the archive was also bounded by a count.

**Fix.** Segments that the index gives up go on a `Shelf` while the archive wants them, up to the same bytes. A read scans one, and checks that its first entry follows the hash that was asked for. Raising the count would only have traded the gap for a full heap.

**Tests.** `CheckpointerTest.wantedEntriesOutlastTheirIndexAndALossOfPower`.

**Cost.** None while the archive keeps up. The limit counts bytes on disk, where a write takes at least 4 KiB.
