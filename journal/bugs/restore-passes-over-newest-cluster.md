# A restore passed over the newest cluster

**Found by** an independent tester, a model.

**How it showed.** A cluster that had been restored twice was given up for one that was restored once, from an earlier backup. The next restore took
the cluster that had been given up.

**Cause.** The same ranking by the count of restores as in [the drill's case](restore-takes-a-stopped-drill.md).

**Fix.** `restore` [never chooses between histories](../choosing-a-history.md).

**Test.** `SharedLocationTest.aRestoreDoesNotPassOverTheNewestClusterForOneThatWasRestoredMoreOften`.

**Cost.** After a drill or a restore into the same location, the next restore must name a folder or a backup.
