# A new shard started with a founder that had already been replaced

**Found by** the developers, who had listed it as a known issue.

**How it showed.** A founder died while the shard waited for its roll call, and was replaced. The shard started with the dead node as a voter, so one reboot stopped it.

**Cause.** Founders were [dismissed](all-founders-lost.md) only once all of them had been drained.

**Fix.** From cluster version 9 one is enough, as long as none has started. The shard then starts on three live nodes. A dismissal names nodes and not a group, so it is refused if enough dismissed nodes would
stay in the cluster to be all of some later founders. Every node now reads at its start which shards are unstarted, since it may yet become a founder.

**Test.** `ReshapingTest.aNewShardThatLostItsFoundersAsItStartedNeedsNoForceRequest`. The test of the forced quorum after it used the same faults. It now has the founder die once the shard has started.

**What is left.** That later death, with a reboot within 10 s, stops a new shard as it does any other. The dead founder may have led it, and a new group under the same number [gave wrong answers](all-founders-lost.md).
