# A shard that moved during an outage of the archive left a gap

**Found by** an independent tester, a model.

**How it showed.** The bucket was down for a minute, in which a shard moved to three new nodes. No time of that minute could ever be restored, though the log was well within what replicas keep for the archive.

**Cause.** The new replicas began with a checkpoint. The old ones alone had the earlier log, and deleted it as they left.

**Fix.** A replica that has left first offers its log to the shard's leader, and stays on its node while that wants it, for an hour at most. The leader wants it while the archive is behind and lacks some of it, and reads from it as
[from a member](new-replica-leaves-gap-in-archive.md).

**Not chosen.** Holding the move back until the archive has caught up would cover drained nodes too. But an outage of the archive would then stop a growth that full disks need, and the replacement of a failing machine.

**Wrong guess.** We first judged "behind" by the leader's own lag. That passed in the simulation and failed the tester's script, in which the lead changed as the archive returned, and a new leader's lag begins at nothing.
It now goes by the ledger time of the archive's end. The script also showed a leader giving up on entries that its predecessor had shipped meanwhile, so a leader now surveys again before it leaves a gap.

**Test.** `ArchiveIdentityTest.aShardThatMovedDuringAnOutageShipsTheLogThatItLeftBehind`, which failed first.

**Cost.** During an outage of the archive, a move frees its old nodes' disks up to an hour later. Offers begin at `finalize`.

**What is left.** The gap stays if the outage lasts beyond that hour, or all the old nodes are switched off (`itDoesSoThoughItsFormerNodesHaveBeenSwitchedOff`). The present state is archived again in either case.
