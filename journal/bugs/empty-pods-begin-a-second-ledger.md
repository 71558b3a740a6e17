# Pods with empty volumes began a second ledger

**Found by** an independent tester (a model). The guide had warned of it.

**How it showed.** A cluster with no archive had served, and within its first hour all its pods got empty volumes. They became ready with an empty ledger, and a key
paid again. `cluster kubernetes` also opened a new hour whenever `values.json` was missing.

**Cause.** Only the clock said whether the first records might be used. Nothing outside the volumes showed that they had been.

**Fix.** A pod that has unpacked its first records runs only once their Secret is gone, so nothing is acknowledged while they could be used again. `cluster kubernetes`
opens an hour only in the run that takes the records. [The design](../belonging.md) has the other options.

**Cost.** Installing has one more step, and takes up to a minute longer.

**Tests.** `PodFilesTest.aFounderDoesNotRunWhileItsFirstRecordsCouldBeUsedAgain`, `PodFilesTest.aRunThatFindsNoValuesOpensNoSecondHour` and `KubernetesTest`.

**A bug of the fix.** A second tester, a model, lost a pod's volume during an import. The first records had been deleted, so the pod could never take part again, and the
import could not finish. An import's records found only what the archive says has never run, so its pods no longer wait for their deletion, and the guide keeps them until
the cut-over (`PodFilesTest.anImportKeepsItsFirstRecordsForAPodThatLosesItsVolume`).
