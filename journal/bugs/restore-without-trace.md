# A machine that is put back whole, by under five seconds, can lose payments

**Fixed where a peer can know, and no fix is possible for the rest.** The manual had admitted it, and the tester of recovery, a model, showed [the form that did leave a trace](fresh-snapshot-loses-payments.md).

**How it shows.** Of three replicas, one lags. The follower's machine is put back with its memory, so the kernel's record of the witness goes back too. Its clock then reads less than 5 s
later than in the snapshot, because it was put back as well or because so little time has passed. The leader dies, and the other two elect a leader that lacks the last payments. Rolling back a
file system that holds the witness together with the data does the same, and so does setting the original files aside and bringing them back within those seconds. The default place for the witness has no snapshots.

**What peers can know.** The argument below was first taken to cover every such restore. It holds only if the laggard has heard nothing since the snapshot. Usually it is a spare that lags by one heartbeat, and the snapshot
is minutes old. So a leader now tells its followers, once in each heartbeat's time, how much of the committed log each replica has synced (`Holdings`), and votes and requests for them repeat that. A sure replica that hears that
it had more becomes unsure before it answers. Only committed entries count, since a sure replica never gives one up, so there is no false alarm. A counter of messages was considered and dropped, since it catches up by itself.
This costs a few bytes for each replica in each heartbeat, and 0.4.0 passes over them.

What is left is a snapshot from the laggard's last heartbeat or later, as when it was down or cut off by then, and a laggard that has restarted since the leader died. Saving the figures would cover only that last case, and only up to its last write.

**Why no fix is possible for the rest.** Take two runs, in which the laggard hears nothing after the snapshot. In the first, the follower acknowledges an entry and is then put back to just before it. In the second, it is paused for the same time and never gets
the entry. The leader dies in both. The follower and the laggard now have the same memory, files, clocks and messages in both runs, so they act alike. If they serve, the first run loses a
payment. If they wait, no shard ever outlives its leader, since any moment could follow such a restore. A limit below 5 s only makes the two runs shorter. The evidence has to come from
outside the machine, as a hypervisor's counter of restores would.

**What is still noticed.** A replica that knows a missing entry to be committed halts and keeps its files. The last entry escapes that if its leader dies before its next write, which records the commit: within 200 ms on an idle shard, and
with the next entry on a busy one. Its disk is then the same whether or not it had answered, and an entry that was never answered is discarded after most failovers. Syncing the commit before each answer would
leave a trace, at a second fsync in every payment's path. It would save no payment and only raise the alarm, and not even that if the leader never returns, so it was not built.

**Tests.** `TracelessRestoreTest.aPeerThatHasHeardOfItsLaterEntriesMakesTheRestoredMachineUnsure`. `theRestoredMachineElectsNobodyWhoIsBehind` and `aLeaderThatDiedAsItAnsweredKeepsThatEntry` are expected to fail.
