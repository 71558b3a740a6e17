# A restore brings back a write that used a wrong row

**Found by** reasoning about [an earlier fix](checkpoint-forgets-unvouched-writes.md), and then reproduced in the simulation.

**How it shows.** A leader and its copy hold a balance that was spent already. The sound replica dies, and a payment of 400 uses the balance. The shard finds the wrong row, answers 503 and refuses everything.
A cluster that is restored to the archive's newest time shows the payee with 1,400 in place of 1,000.

**Cause.** The archived checkpoint has the wrong row, so the replay comes to the leader's digest. A restored state carries no mark of unvouched writes, and its replicas confirm each other.

These options were weighed, and not built.

| Option | Why not |
|---|---|
| Refuse a time whose writes the log does not vouch for | The word comes with a later entry. So the last writes before any crash under load have none, and neither has a log of an earlier version. It would refuse sound restores |
| Stop before such writes | They may have been confirmed and acknowledged, so it would lose payments |
| Carry the mark into the restored state | The mark only matters once a check finds a wrong row, and replicas that confirm each other wait for no check |
| Check all rows against the journal before a marked state serves | This would work. It adds a full check to most restores, and one that has yet to fetch its history cannot make it |
| A shard that finds the wrong row notes its last vouched time in the archive | It misses a loss before the finding, which can take days on a large shard. The note must also be withdrawn if the shard recovers |

**Fix.** The leader knows what the log does not: which writes are unconfirmed at the moment at which it ends a chunk. It has answered none of those. So the time in the chunk's head, which
is as far as a restore reaches, stops before the first of them. Under load that is a few milliseconds early, and the next chunk covers it. A shard that never confirms the write looks like one
that was down from then on. No format changes, since a head's time was always allowed to be early, and a forced quorum goes by entries and not by that time.

**Cost.** While a sole source withholds an answer until it has checked its rows, the whole ledger cannot be restored past that write, as when a shard is down. A new leader may not know that its
predecessor confirmed the last entry, which then counts as one of the last uploads until the new one has confirmed anything. The wrong row itself is still in the checkpoint, and `verify` finds it.
Chunks that earlier releases wrote reach as far as they did.

**Test.** `UntriedRowsTest.aRestoreDoesNotBringBackSuchAWrite`.
