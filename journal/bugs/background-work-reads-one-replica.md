# Background work, moves and backups used one replica's row unconfirmed

**Found by** the developers, who had listed it as a limit. An independent tester (a model) showed one such read on real nodes, and named the others.

**How it showed.** A leader with an account that its followers lacked named that account to the check of a forced quorum. A move's page that met 50,000 expired keys was not compared at all.
A backup copied a forged balance from its source, though both other replicas had the right one.

**Cause.** Only queries whose replies reach callers were confirmed. Pages of keys counted expired rows, which each store drops in its own time. A backup asked one replica.

**Fix.** Followers now confirm every query but three. `Recount` is itself a check, and `Status` and `Leaving` show what the shard writes with its entries, which the digests cover.
Every page of reservations holds only live ones. If it meets too many expired rows, the leader asks again with an end in the space of keys, where a follower can end too. Pages of results begin at the keys' horizon.
A backup has every replica cut at the same time and hash its files, and starts again from another source if they differ. A replica with a known fault uploads no checkpoint to the archive.

For backups we first meant to rely on the store's proof, which costs nothing. But a restored replica has none for days, and it misses a file that was rewritten with valid checksums, which is how testers forge rows.

**Tests.** `DivergenceTest.backgroundWorkIsNotToldOfARowThatOnlyTheLeaderHas`, `LiveReservationsTest.aPageThatEndsAmongExpiredRowsIsComparedAndLosesNoReservation` and `VerifyTest.aBackupHoldsNoBalanceThatOnlyItsSourceHas`.

**Cost.** A follower answers the janitor's queries too. Each backup makes every replica flush and read all its files, however little is copied. Neither was timed.

**What is left.** A follower that meets 50,000 expired rows where its leader met fewer says that it cannot answer. If all do, the leader's proof stands in, as for a sole source.
A checkpoint in the archive rested on its replica's own sums, [until later](checkpoint-holds-a-row-of-its-uploader.md). A comparison there would read the whole shard on two replicas for each checkpoint, and we did not build it.

We then tried a full check of the uploader's rows against its journal before each upload, with another replica asked if it finds anything. That test passed. But the check took [315 s for 50 million payments](../a-standing-proof.md),
so an hourly checkpoint could not keep up beyond about 600 million, and a planned shard holds 8 billion. Checking only small shards would have passed the test and left the bug, so it was undone.
Checking after a restore instead would keep a large ledger down for those hours. What could work is to look up the rows of each new file on a second replica, at the checkpoint's index. That needs a view held there
for the whole upload, and reads every row that a merge rewrites. It is not built.
