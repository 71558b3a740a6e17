# Running nodes took a certificate that every peer would refuse

**Found by** an independent tester (a model).

**How it showed.** A renewal allowed only server authentication. All nodes took it, and `status` saw nothing wrong, since their open connections still worked. The next
node to restart could not rejoin.

**Cause.** A node checked only that the files parsed, and that the key matched.

**Fix.** A node shakes hands with itself in memory, with the new files and under its host's name. If that fails where the old files pass, it keeps those, and `status` says
why. A certificate that fails at a start is reported too. A cluster of one node has no peers, and is not checked.

**Test.** `RotationTest.aCertificateThatPeersWouldRefuseIsNotTakenAndIsReportedAtAStart`.
