# Elections that passed the archive by

**Found by** an independent tester, a model, who attacked [the claims](../one-history.md).

| How it showed | Cause | Fix | Test in `TakenOverTest` or `RolledBackDisksTest` |
|---|---|---|---|
| After disks went back, a shard elected the copy that `force-quorum` had just fetched. Nothing was mended, and 1,436 keys paid 1,484 times | Only a replica that had won a pre-vote knew of the loss, and only in memory | The fetch marks the replica on disk. It stands again only after an order, or once it has followed a leader | `aCopyFromTheArchiveServesOnlyByAnOrder` |
| A cluster that a takeover had stopped paid again after a quick restart | The restart forgot the suspension, and a sure voter spared the election from reading | The suspension is kept on disk | `aQuickRestartDoesNotUndoAClaimThatHasBeenRead` |
| Two nodes came back beside one that had read a takeover's claim, and its sure vote elected one of them | A suspension kept a replica only from standing | Its vote says that it is suspended, and the candidate must then read the archive | `aVoterThatHasReadAClaimElectsNoReturningNodeThatHasNot` |
| Two disks went back beside a laggard that kept running, and the shard paid twice before its first upload | One sure voter shows that no quorum was forced, but not that the log is whole | Any election without a sure majority asks the archive. Beside a sure voter, a failure to read is no objection | `aLaggardThatKeptRunningDoesNotServeBesideDisksThatWentBack` |
| The same, if that laggard was marked as away | It counted both as sure and as away | A benched voter is no part of a sure majority | The same, after 25 s |
| Disks that were full during a takeover got room, and the old cluster paid | A halted replica could not be suspended, and reopened as sure | It becomes unsure | `replicasThatWereHaltedByFullDisksHeedAClaim` |

Returning nodes still elected a sure one that could not read the archive, [until voters read it too](blind-voter-revives-replaced-cluster.md).

**Not chosen.** Making a suspended replica unsure needs no file. But two nodes could then not serve again after a claim had been withdrawn, until the third returned.

**Cost.** After most of a shard's machines reboot, its election reads the archive, for at most 3 s.
