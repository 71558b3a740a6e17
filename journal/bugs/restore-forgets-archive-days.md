# A restored cluster went back to the default days

**Found by** an independent tester, a model, as a lead.

**How it showed.** A ledger with `--restore-days 90 --hot-days 400` was restored with neither option, and got the defaults. With a bucket, history would then leave the nodes after 40 days.

**Cause.** The settings are in the cluster map, which a restore makes anew, and neither the archive nor a backup recorded them.

**Fix.** From cluster version 7, shard 0's chunks and each backup carry both numbers, and `restore` takes those that it is not given.

**Test.** `RestorePurposeTest.aRestoredClusterKeepsHistoryForAsLongAsItsSourceUnlessItIsToldOtherwise`, which failed first.

**Cost.** A few bytes in each of those. Older sources still get the defaults.
