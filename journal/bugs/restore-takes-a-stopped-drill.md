# A restore took a stopped drill's ledger

**Found by** an independent tester, a model.

**How it showed.** A drill was restored into production's location, started and stopped. Production took 20 more payments and lost every node.
`restore` exited with 0 and gave the drill's ledger, without them.

**Cause.** `RestoreSource` ranked clusters by their count of restores, so a drill outranked production for ever.

**Fix.** `restore` [never chooses between histories](../choosing-a-history.md). It lists the clusters of a location that has several, and the operator
names one.

**Test.** `SharedLocationTest.aRestoreDoesNotChooseBetweenProductionAndADrill`, which also restores the folder that the refusal names.

**Cost.** After a drill or a restore into the same location, the next restore must name a folder or a backup.
