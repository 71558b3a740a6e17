# A restore brings back a write that used a wrong row

This bug is open.

**Found by** reasoning about [an earlier fix](checkpoint-forgets-unvouched-writes.md), and then reproduced in the simulation.

**How it shows.** A leader and its copy hold a balance that was spent already. The sound replica dies, and a payment of 400 uses the balance. The shard finds the wrong row, answers 503 and refuses everything.
A cluster that is restored to the archive's newest time shows the payee with 1,400 in place of 1,000.

**Cause.** The archived checkpoint has the wrong row, so the replay comes to the leader's digest. A restored state carries no mark of unvouched writes, and its replicas confirm each other.

None of these options was built.

| Option | Why not |
|---|---|
| Refuse a time whose writes the log does not vouch for | The word comes with a later entry. So the last writes before any crash under load have none, and neither has a log of an earlier version. It would refuse sound restores |
| Stop before such writes | They may have been confirmed and acknowledged, so it would lose payments |
| Carry the mark into the restored state | The mark only matters once a check finds a wrong row, and replicas that confirm each other wait for no check |
| Check all rows against the journal before a marked state serves | This would work. It adds a full check to most restores, and one that has yet to fetch its history cannot make it |

**Test.** `UntriedRowsTest.aRestoreDoesNotBringBackSuchAWrite`, which is expected to fail.
