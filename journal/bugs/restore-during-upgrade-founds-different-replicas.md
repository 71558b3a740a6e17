# Nodes of two releases made different first states of a restored shard

**Found by** an independent tester, a model.

**How it showed.** The command of 0.6.0 restored a ledger onto nodes of both releases, each of which fetched its own shards. `verify` found a divergence, and the audit rebuilt the older node's replica. After `finalize`, `status` asked for `end-resending`.

**Cause.** This release wrote two rows that 0.6.0 does not, whatever the new cluster's version: the start of the resending, and revocations in a ledger that had no key.

**Fix.** It writes them only for a cluster at version 7. This release's command always makes such a one.

**Test.** `RestoredShardTest.onlyAClusterAtVersion7GetsRowsThatTheReleaseBeforeDidNotWrite`. It came with the argument that it tests, so only the tester's script failed first.

**Cost.** What the command of 0.6.0 restores behaves as it did in 0.6.0.
