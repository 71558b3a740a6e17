# A second takeover passed the first one's cluster over

**Found by** an independent tester, a model, for the first two rows, and by reading for the third.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `--as-of`, a takeover left a running successor unclaimed, and both paid. That one's archive was a bare mount point | A successor with no origin was taken never to have started, though each takeover now begins its archive | Every archive needs its origin, or the operator's word | `TakeOverTest.aBareDirectoryIsNotTakenForASuccessorsArchive` |
| After a takeover that was killed, one from an old backup exited with 0, and lacked 20 archived payments | Any claim made a cluster count as replaced, so its later log was not looked at | It is replaced only by a cluster that has run, or is being restored | `RestorePurposeTest.aTakeoverThatNeverRanDoesNotHideTheClusterThatItClaimed` |
| A takeover from the first cluster exited with 0, though its successor had served and had no checkpoint yet | Only times that could be restored counted as later | Any later log counts. So does any log of a successor, whose time may be earlier after `--as-of` | `RestorePurposeTest.aSuccessorThatHasRunIsNotPassedOverThoughItHasNoCheckpoint` |

Each test failed first.

**Cost.** Those restores need `--as-of` or `--old-cluster-is-gone`. So does one from a former archive, while the present one has log but no checkpoint.
