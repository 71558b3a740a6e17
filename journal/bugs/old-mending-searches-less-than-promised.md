# An old mending searched less than its order had promised

**Found by** seed 8113030 of `ForcedQuorumTest`, after an older release's order.

**How it showed.** Two shards were forced together. The last entry that one copy knew to be committed was inside a mending of 0.5.0, so it answered that it would search for claims from that loss on.
The other copy therefore kept a result whose claim was missing. The mending then replaced the recorded time with the shard's last sound one, which was later, and the claim never came back.
The second check of the tail noticed, so no key paid twice, but the shard answered 503 for good.

**Fix.** A mending never moves the kept time forward (`LostTime.keep`).

**Test.** `PartedOrdersTest.anOldMendingSearchesFromTheTimeThatItsCopyGaveTheOtherOrders`.
