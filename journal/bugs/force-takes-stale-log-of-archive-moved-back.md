# A forced quorum took the stale log of an archive that had just come back into use

**Found by** an independent tester, a model.

**How it showed.** The archive moved from A to B and back. A majority was lost 15 s later, and the survivor was said to need nothing more of A. All that only B held was lost.

**Cause.** A's log from before the first move passed for the present end. Our wait of 30 s for a dead replica's log widened the window.

**Fix.** The map records the ledger time at which the archive was set, and an order is declined while the log there ends before that. Our first refusal left it to the operator to name the former archive, and the tester showed that following its advice lost all of that. So the map also records the former location, which the replica fetches first. A leader waits for no log from before that time.

**Tests.** `ForcedArchiveTest.anArchiveThatTheClusterCameBackToCountsOnlyOnceItHasCaughtUp`.

**Cost.** In that window the operator must do without the present archive.

**Still open** for a move before the upgrade is finalized, whose map has neither a time nor a former location (`ForcedArchiveTest.anArchiveThatTheClusterCameBackToAtVersion6CountsOnlyOnceItHasCaughtUp`, which
writes such a map by hand and is expected to fail). Refusing to move an archive until then has not been tried.
