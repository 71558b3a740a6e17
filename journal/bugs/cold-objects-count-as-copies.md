# Objects in a cold storage class counted as copies

**Found by** a tester. New checkpoints shared files in Glacier, cold history stopped a restore even with `--accept-missing-history`, and one cold file failed every later backup.

**Cause.** Listings dropped the storage class, and `InvalidObjectState` looked like an outage.

**Fix.** That answer is a `BadObject`, and `sizes` leaves cold objects out, so they are uploaded again or reported. A restore still tries to read one, since a thawed object keeps its class. The archive tiers of Intelligent-Tiering do not show in a listing, and are found only when read.

**Test.** `BucketHabitsTest`.

**Older objects.** `status` still called times restorable whose objects had gone cold. Each pruning lists the files and the checkpoints anyway, and now also the oldest hour of the log,
which a bucket's rule moves first. It names one cold object that it keeps, as a problem. The restorable range itself is not cut, since a thawed object keeps its class and can be read.
`PruningTest.anOlderObjectInColdStorageIsNamedUntilItLeavesTheWindow` shows it, with a simulated store. It costs two listings an hour for each shard.
