# A node that joined a cluster of `up` kept an archive of its own

**Found by** an independent tester, a model.

**How it showed.** A node joined from a directory elsewhere, and came to lead a shard. `restore` from the cluster's archive lacked every later
payment.

**Cause.** `up` names its archive `../archive`, so that its directory can be moved, and each node resolves that from its own.

**Fix.** Such a join is refused before the node's settings are written. Its directory keeps the attempt, so it can be moved and the same token used.
Sending the whole path to the new node was rejected, since the split would return when the cluster's directory is moved.

**Test.** `JoinTest.aNodeJoinsAClusterOfUpOnlyWhereItFindsTheSameArchive`.

**Cost.** If the join is not repeated, the map lists that node for ten minutes.
