# An old node's list omitted the last write of a shard with one replica

**Found by** a developer, a model, whose test of the list failed when it killed its node.

**How it showed.** A node acknowledged a payment that its archive lacked, and was killed. After a takeover it returned, and listed nothing.

**Cause.** A shard's only voter [recorded no commit before it answered](../recording-commits.md), since its next election would commit the entry again. A claim bars that election, so the entry was never applied.

**Fix.** The exception is gone. Every replica applies only what it has recorded as committed.

**Not chosen.** An only voter could count its whole log as committed when it opens, at no cost. But its log may end with a change of members, or with entries that a forced quorum is to cut off, and each would need its own argument.

**Test.** `OverruledTransactionsTest.aClusterThatWasTakenOverListsWhatItsArchiveLacked` kills its node again, and failed first.

**Cost.** A cluster of one node, and a forced survivor until others join it, wait for two fsyncs in turn, as all other shards do.
