# A node with a disk from before the cut-over waited for the import for ever

**Found by** an independent tester (a model), on real processes.

**How it showed.** An imported cluster moved its archive, and the first was deleted. A node that was then put back to a snapshot from during the import never opened its ports.

**Cause.** Only the first archive could tell it that the import had finished.

**Fix.** While the archive shows no end, the node reads its peers' metrics every 5 s. Once another holder of each of its shards has a leader for it, it leaves the import, and catches up as any node with an old disk does. It founds nothing on that evidence.

**A bug of the fix.** It first asked for `/health`, which passes once shard 0 has a leader. A second tester, a model, restarted two founders of another shard during an outage of the archive.
They left the import, and their shard could never start.

**Test.** `CutOverTest.aNodeFromBeforeTheCutOverStopsWaitingOnceItsPeersServeThoughTheArchiveIsGone`.

**Cost.** It knows only the first map's addresses. If all of a shard's other first holders have been replaced, its `data/` must be emptied.
