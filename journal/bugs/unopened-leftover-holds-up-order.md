# A replica that was never opened held up an order

**What happened.** A node opened the replicas that had moved away only at its start, and only those of shards that had been seen to run. A replaced founder of a new shard therefore told every claim to wait, for ever.

**How it showed.** The whole-node simulation forced a new shard twice.

**Fix.** A node opens every such replica, whenever the map first has it elsewhere. `ReshapingTest.aFounderThatWasReplacedHoldsUpNoOrderForTheNewShard` has the story.

A founder that restarted had the same effect, since it asked shard 0 before it reopened its log, and a forced shard 0 waits for the other shards' orders. It now reopens the log by itself.
