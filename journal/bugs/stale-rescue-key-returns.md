# The key of an earlier `force-quorum` could return after it had been revoked

**Found by** the tester of the last fixes to recovery, a model, by reading. It is shown in a test, and no release had it. On real processes it would also take a survivor that goes back to 0.4.0 for the second order, and was not shown.

**How it showed.** The key that the command printed was used, and later revoked while the same node was down. That node was forced again with 0.4.0's command, and the revoked key worked.

**Cause.** That command writes no [new key](force-leaves-no-admin-key.md), so the survivor handed over the old file, and stamped it with the present count of forced quorums.

**Fix.** The command writes the count that its order leads to, and the file serves no other. With no key for this one, [a node makes one](upgrade-after-force-locks-out.md).

**Test.** `AdminKeyAfterLossTest.anOldRescueKeyIsNotTrustedThoughTheSurvivorFindsItsFileAgain`.

**Cost.** None now. At first [a repeated order](repeated-order-revives-root.md) overwrote the file that was about to be handed over.
