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

**A gap in the fix.** A saved `founding.json` and a moved `foundUntil` still began a second ledger, at any later time. The guide only warned of it, and told late installers to move that value. The hour is now written
into that Secret, and the chart can only shorten it. Records with no such time, as 0.8.0 wrote them, found nothing. An installer who is late starts again from `init`, which makes a cluster with other secrets
(`PodFilesTest.firstRecordsFoundNothingAfterTheirOwnHour`).

**What is left, and why.** Within its hour, a saved Secret still founds twice: apply it again, give every pod an empty volume, and delete it again though the pods' logs warn against that
(`PodFilesTest.norDoTheyFoundTwiceWithinThatHour`). With no archive, the second pods have just what the first had: the same Secrets and settings, empty volumes, and a time within the hour. The first must serve.

| Attempt | Result |
|---|---|
| Serve only once the hour has passed | Exact, but every install then takes an hour. A limit short enough to wait for is too short to pull an image and bind volumes |
| Have the operator answer a random challenge from each pod, once | What says that it has been answered is a file of the operator's, which is saved and put back like the first |
| Let the pods or the chart leave a mark in the namespace | It needs a token for the API server, and goes with the namespace, as the volumes do |
| Require an archive | The archive does tell. But `--archive none` is a documented choice, which an installer must type |

A copy of the directory from before `cluster kubernetes` is the same case with no limit in time, as it is on any other machines.

**A second reading** looked for something that the second pods lack. The ids of the Secret and of the volumes' claims are new, but so were the first's, and nothing that survives has recorded those. To bind the
records to the claims, `cluster kubernetes` would have to run after the install, which is the challenge above. Applying, emptying and deleting again is, step for step, a first install.
