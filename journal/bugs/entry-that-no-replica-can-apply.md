# A write that needs a block which is damaged on every replica stopped its shard

**Found by** the developer who fixed [look-ups that met rot](read-of-rot-stops-replica-for-good.md), a model, in the simulation.

**How it showed.** The block that held a transfer was rotten on all three replicas, as it may be on a shard's only one. A reversal of that transfer was logged, no replica could apply it, and later requests got 503. Nothing was lost or answered wrongly.

**Cause.** An entry is committed before its rows are read, and entries apply in order. Skipping it is not safe, since a replica that can read the block would apply it.

**Fix.** A leader reads an entry's rows before logging it (`ReadAhead`), in place of doing so before applying it. If that meets damage, the entry's frames are refused as retryable.
From then on a worker tries each frame by itself (`Trials`), so that only those which touch the damage are refused.

**What was tried.** At first only a leader that already knew of damage read ahead, which missed the write that was first to meet it. Naming the rows both before logging and before applying would double that
work, and make every success notice look like a second one and take the slow path.

**Limit.** A row that cannot be foreseen is still read after the commit: one that depends on an entry in flight, or that a shard reads unasked at the start of an entry. The shard is then [repaired from the archive](damage-on-every-replica-needs-a-restore.md).

**Tests.** `DamagedStoreTest.aWriteThatTouchesKnownDamageOnEveryReplicaStopsNoOtherWrite` and `aWriteThatIsTheFirstToTouchDamageOnEveryReplicaStopsNoOtherWrite`.

**Cost.** An entry whose rows are in memory costs nothing more. For any other, the leader's and the follower's reads from disk no longer overlap. While a leader is damaged, each write waits for a worker.
