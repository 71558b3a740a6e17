# A takeover that never ran barred the next, and could start without its archive

**Found by** an independent tester of the fix for takeovers, a model, as two bugs.

**How it showed.** A takeover was killed after its claim. Every later restore then said that the ledger might have gone on in
the new archive. And a cluster that had been written, and then replaced by a second takeover, paid beside that one if its
archive was down when it first started.

**Cause.** The new cluster's archive began only when its nodes first wrote there. Until then it looked like a bare mount
point to `restore`, and its map had no identity, so its nodes did not wait for it.

**Fix.** A takeover begins the archive just before it claims, and puts the identity in the map.

**Test.** `RestorePurposeTest.aTakeoverThatNeverRanBarsNoOtherAndCannotStartWithoutItsArchive`. It was not run before the
fix, as the tester's two scripts were.

**What the fix broke.** Another tester, a model, ran the command as root and the nodes as another user, who could not write
to the new folder. That is [fixed too](takeover-locks-nodes-out.md).
