# An order wrote its claim into a bare mount point

**Found by** an independent tester, a model, as a lead. It was shown in the simulation of whole nodes.

**How it showed.** `force-quorum --archive none` made the missing directory of the archive again, with only a claim in it.

**Cause.** Such an order claims if it can, and a directory that is missing lists as empty. A withdrawal could go astray in the same way, and leave the real claim standing.

**Fix.** An order reads, claims and withdraws only where the cluster's folder holds something. Its leader claims later, as after any outage.

**Test.** `OneHistoryTest.anOrderThatDoesWithoutTheArchiveWritesNothingToABareMountPoint`, which failed first.

**Cost.** None.
