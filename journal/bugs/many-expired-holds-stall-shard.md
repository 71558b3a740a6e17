# Many expired holds of one account stalled its shard

**Found by** an independent tester (a model), on real processes.

**How it showed.** One customer's 400,000 holds expired together. A read of its balance had no answer in 60 s, another
customer's payments waited up to 8 s, and the shard held about 40 elections.

**Cause.** The read had every hold released first, and each retry began another series of commands. Each of those
scanned the deadlines from their start, on the loop, past the tombstone of every hold that had been released before. So
the work grew with the square of the holds.

**Fix.** The store remembers long stretches of tombstones in `DeletedRanges`, and scans jump over them. That is below
the ledger, so it serves every table that is used as a queue, and the rehearsals too, which a cursor in `Holds` would
not. A gateway's reads share one series of commands. Those two left the other payments at 0.4 s and no elections, but
the read still took 10.5 s, with three nodes on four busy cores. So from cluster version 9, a read sums the holds that
are still open if those are the fewer.

**Test.** `DeletedRangesTest`, and `ExpiredHoldsTest.aReadNeedsNoneOfThemReleasedIfFewAreStillOpen` and
`readsShareOneSeriesOfReleasesIfManyAreStillOpen`.

**Cost.** A counter and one test for each row that is put. An account with over 1,000 open and over 1,000 expired holds
is still read only once the expired ones have been released, at about 40,000 a second in that run. The first scan after
a start passes each tombstone once.
