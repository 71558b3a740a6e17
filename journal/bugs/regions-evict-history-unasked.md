# A cluster with regions let its history leave for one bucket, unasked

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster was made with `--regions` and no archive, and was given a bucket later. Its history was then set to leave the nodes after 40 days.

**Cause.** Only `init` and `restore` applied the regions' default.

**Fix.** `cluster archive` applies it too, when it sets a first archive, and when it moves one that kept history on the nodes by default.

**Test.** `SpareLocationTest.historyStaysOnTheNodesOfRegionsThatGetAnArchiveLater`.

**Cost.** None.
