# Adding shards beside a dead node blocked its replacement, and the growth, for ever

**Found by** the second tester of recovery, a model. It came with [the roll call](forced-map-forgets-shard.md), and is in no release.

**How it showed.** One node of shard 0 was dead, and the operator added shards. `replace`, `drain` and `shards` then never ended, and shard 0 stayed at two copies.

**Cause.** The wait was circular. New shards wait for a node that is being drained until shard 0 has left it, which takes a copy to another node. The limit on
copies counted each new shard's last founder as receiving one, so that copy waited for the new shards. Two new shards stopped every copy in the cluster.

**Fix.** The limit counts only copies that can end by themselves. It leaves out shards that are being founded, and copies to a node that is dead, is being drained or
has left the shard's goal.

**Test.** `ReshapingTest.aDeadNodeIsReplacedWhileNewShardsWaitForIt` and `aDeadNodeIsDrainedWhileNewShardsWaitForIt`, and the two `noCopyWaits` tests of `StepTest`.

**Cost.** While a copy is being called off, one more than the limit may run for a moment.

**What is left.** In 1,800 random orders of deaths, growth, drains and replacements, with restarts in 800 of them, no other change waited for another. But founders are named
before the roll call, and cannot change until their shard has a leader. If one dies meanwhile and another dies, the empty shard must be forced
(`ReshapingTest.aNewShardThatLostItsFoundersAsItStartedCanBeForced`). A restart [needed that too](restarted-founder-needs-an-order.md).
