# A repeated `force-quorum` dropped what the archive held

**Found by** an independent tester, a model.

**How it showed.** The command was ended during a long fetch and given again. It forced the stale copy, without 800,000 payments.

**Cause.** The second request deleted the answer that said "fetching", the busy node took no new request, and the command gave up after 4 s.

**Fix.** A request leaves the last answer alone, and the command waits for as long as the node fetches. The node would decline the order anyway. See [the design](../forcing-and-the-archive.md).

**Tests.** `ArchiveCopiesTest.itWaitsForTheFetchOfAnEarlierCommand`, and `ForcedArchiveTest.theNodeDeclinesAnOrderUntilItsReplicaHasFetchedTheArchive`.

**Cost.** None.
