# A replica that was away told of only one outage, or of none

**Found by** the tester of the core, a model.

**How it showed.** Two replicas restarted twice while the third was paused, and a hold kept its funds for 5 s after `expires`. After one brief step back of all clocks, at any time in the shard's past, a single such outage did the same.

**Cause.** [The third's word](hold-outlives-absent-witness.md) went to the first leap alone, and the rest was dropped. No word was taken on a shard whose time had ever run slow.

**Fix.** The word fills the leaps in order. The shard keeps the time at which it last ran slow, and turns down only a word about that time. An outage that a replica notices while its word is on its way is told again.

The rest could have been credited only to holds from before the first leap. A hold from between two outages would then end late with every clock right. As it is, such a hold can end before it has had its time only if most clocks came back from the first outage
behind, and were put right before the third replica returned. Even then it lasts until `expires` by the right time.

**Tests.** `LedgerTimeTest.thatReplicaTellsOfEveryOutageThatItSaw` and `itIsHeardThoughLedgerTimeOnceRanSlow`, and `ClockJumpsTest.whatAWitnessSawFillsTheEarlierStopFirst`.

**Cost.** An entry whose time runs slow writes one more small row.

[A later fix](witness-ignored-after-slow-time.md) takes a word about a time in which ledger time ran slow too.
