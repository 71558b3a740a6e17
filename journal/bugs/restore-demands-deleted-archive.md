# A restore demanded an archive that the cluster had left

**Found by** an independent tester, a model.

**How it showed.** The archive moved from A to B and back, and B was deleted. `restore --from A` then always asked for `--as-of`.

**Cause.** It followed every note of a move, however old.

**Fix.** It follows none if the last note says that the cluster came back, and the archive has caught up since. A takeover
still wants to claim B, where an old node may look, and so needs `--old-cluster-is-gone`.

**Test.** `RevocationsTest.anArchiveThatTheClusterCameBackFromMayBeDeleted`.
