# An outage of the archive filled every disk

**Found by** an independent tester (a model), on real processes. 0.8.0 had it too.

**How it showed.** Eight shards on disks that were 60% full, with the archive down. All three disks filled, payments stopped, and some replicas stayed halted after the archive was back.

**Cause.** Each replica kept eight checkpoints' worth of log for the archive, whatever room was left. The bound for the whole node applied only to log that peers wanted. A start on a full disk cut the log only down to that same size.

**Fix.** One bound for all kept log: it never takes more of the disk than it leaves free. A start on a full disk obeys it too.

**What failed first.** The first fix bounded only the shelves, and the tester's script still filled all three disks. The first eight checkpoints' worth never reaches a shelf: `Checkpointer` keeps it indexed, for the archive or for an active voter that is behind. That part now counts in the same bound. It is measured with each new file of the log.

**Tests.** `CheckpointerTest.beyondThatRoomItStaysOnlyWhileAsMuchOfTheDiskIsFree` and `CopyRoomTest.theWantedLogThatIsStillIndexedFillsNoDiskEither`.

**Cost.** On such disks an outage leaves a gap in the restorable times sooner.
