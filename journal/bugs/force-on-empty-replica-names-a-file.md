# `force-quorum` on an empty replica said "no such file"

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** On a node with an empty disk, the command failed with the path of a log directory, and did not say what to do.

**Cause.** The order is refused if the replica has no log, and the command printed that refusal as any missing file.

**Fix.** It says that the replica holds nothing, and to force another or restore a backup.

**Test.** `ForcedQuorumOrdersTest.anEmptyReplicaIsSaidToHoldNothing`.

**Cost.** None.
