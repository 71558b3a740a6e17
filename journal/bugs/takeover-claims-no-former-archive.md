# Nodes that had missed a move of the archive served after a takeover

**Found by** an independent tester, a model, as a lead. A developer, a model, showed it in the simulation of whole nodes.

**How it showed.** The cluster left an archive that was down, and was later taken over from the new one. Disks from before the move then started, read the former archive, and elected a leader.

**Cause.** The former archive had no note of the move, and nothing in the new one named the former.

**Fix.** Nodes note in each archive which one the cluster came from. A takeover follows those notes back, and claims there too. It waits 10 s for that at most, and goes on if it fails, since an archive is often left for being lost.

**Tests.** `TakenOverTest.disksFromBeforeAMoveThatLeftNoNoteFindTheClaimToo`, which failed first, and `TakeOverTest.formerArchivesAreClaimedAndReleasedButNeedNotExist`.

**Cost.** One write for each node and start after a move.

**What is left.** A former archive that is still down gets no claim. A forced quorum claims only in the present one.
