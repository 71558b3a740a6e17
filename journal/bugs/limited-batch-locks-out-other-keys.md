# A limited key's batch locked other keys out

**Symptom.** A key with `max_in_flight` of 1 sent one batch of 600 KB to an idle cluster. For the 13 s that it ran, every batch of another key on that thread got 429.
With two of five shards down, a batch of 30 from that key took 25 s, where a batch of 1,000 with no limit took 3 s.

**Cause.** Admission charged a batch its whole cost until it ended, and a batch that waits for places finishes too little to earn more room. Also, only captures, voids, refunds and reversals
were spared a shard that had already been silent. Other items used to start together, and now each waited for a deadline of its own.

**Fix.** While a key has a batch that waits for a place, its cost is parked and takes no room (`MaxInFlightTest`). No further batch of that key starts meanwhile. Parked requests still take memory, so
a thread lets off at most its greatest room, or one largest batch if that is more. Several limited keys with very large batches can therefore still fill the room.

Every item is now refused at once if its key, its payer, its subject or the account that it opens is on a shard that its batch has found silent (`SilentShardTest`). An item that needs that shard only for another
account still waits. Refusing the whole rest of the batch was not chosen, since a caller that resends in order would never get past the first such item.
