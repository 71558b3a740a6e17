# An order that another shard had counted on was repeated with the archive, and could never be obeyed

**Found by** seed 92001001074 of the losses, on c9da0d51.

**How it showed.** Three shards were ordered together, and shard 1's order did without the archive. Shard 0 obeyed, and the other two orders came to nothing.
The operator repeated shard 1's with the archive, which took that copy from entry 45 to entry 96. It then remembered an arrival of slots that shard 2's copy lacked.
The copies that had the arrival lacked the order on which shard 0 had counted. So every copy of shard 2 was declined, and only a restore was left. No request got a wrong answer.

**Cause.** A copy that has answered under an order may still take more of the log from the archive, and cannot go back. What it gains was never checked against the other copies.

**Fix.** From 0.9.0 the node asks which shards have counted on its shard, and [takes only as much of the archive as fits them](../ending-a-joint-force.md).

**Test.** `WaitingForceRequestTest.aForceRequestThatWasCountedOnWithoutTheArchiveCanBeRepeatedWithIt`. It has two shards, so the one that has obeyed is the one that lacks the moves.
