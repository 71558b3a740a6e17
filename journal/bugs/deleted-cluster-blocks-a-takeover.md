# A deleted cluster's folder blocked every takeover

**Found by** a tester, in a versioned bucket that goes on listing folders of delete markers.

**Cause.** A folder that listed `shard-0/` counted as a cluster.

**Fix.** Without an origin, it counts only if that folder holds an object.

**Test.** `BucketHabitsTest`.
