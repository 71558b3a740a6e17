# A forced quorum forgot a revocation that the archive had

**Found by** an independent tester, a model.

**How it showed.** Shard 0 was forced with `--archive none` during an outage of the archive. Long after the archive was back, a key that
it listed as revoked could be turned on, and moved money.

**Cause.** Only `restore` read that list.

**Fix.** Each node reads it after a start and after each forced quorum of shard 0, and keeps trying while the archive is down.
The keys in it are then retired, as are those that another shard's list names. While the archive is down, an operator can
still turn such a key on.

**Test.** `RevocationsTest.aClusterRevokesAKeyWhoseRevocationOnlyItsArchiveHas`.
