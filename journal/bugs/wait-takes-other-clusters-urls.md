# `cluster wait` wrote another cluster's URLs in `cluster.json`

**Found by** the tester of operations, a model, by reading. It is shown with the real command in a test.

**How it showed.** `--url` named a second cluster that had the same API key. The command rewrote the URLs in the first one's `cluster.json`, so later commands went to the wrong ledger.

**Cause.** An equal key was taken as proof that the directory was that cluster's.

**Fix.** The URLs are written only if the directory has also [taken the cluster's map](operators-map-not-written.md), which goes by the cluster's id.

**Test.** `OperatorsMapTest.waitTakesItsUrlsOnlyFromTheDirectorysOwnCluster`.

**Cost.** While the command warns that it cannot keep `cluster-map.json`, it leaves the URLs alone too.
