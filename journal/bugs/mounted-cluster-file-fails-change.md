# Commands failed after they had succeeded

**Found by** a tester, a model.

**How it showed.** With `cluster.json` mounted by itself, `cluster shards` grew the cluster, exited with 1, and left a draft that held the admin key.

**Cause.** It replaced the file even if no URL had changed, and took the failure for its own.

**Fix.** A file that is right is left alone, and a failed draft is deleted. `Housekeeping` turns the failure of such work into a warning: the URLs after each `cluster` command, the pruning after a backup, and the
deleting of a trial's cluster. If `cluster add` cannot write the new node's directory, it says that the node is added and exits with 3, since running it again finishes the job.

**Tests.** `OperatorsMapTest.aChangeThatHasEndedOnlyWarnsIfTheClusterFileCannotBeKept` and the two after it, and `FileFailuresTest.aSecretThatCannotBePutInPlaceLeavesNoDraft`.
