# `cluster wait` left old URLs if it was given another admin key

**Found by** an independent tester, a model.

**How it showed.** After a join and a drain with `--api-key`, `cluster.json` still listed the removed node and lacked the new one, with no warning.

**Cause.** The URLs were written only if the command's key was the file's.

**Fix.** That comparison is gone. The directory's having taken the cluster's map already shows whose it is.

**Test.** `OperatorsMapTest.waitTakesItsUrlsOnlyFromTheDirectorysOwnCluster`.

**Cost.** None.
