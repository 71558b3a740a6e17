# Arriving slots made a new shard's other requests start again

**Found by** a developer (a model) who [traced the long waits of a growth](../faster-growth.md#the-long-waits).

**How it showed.** While 32 shards grew to 40, single payments waited for up to 5 s, though no pause reached 0.6 s and no frame waited for 0.9 s. Gateways were told
about 1.5 times for each move that a move had overtaken a request.

**Cause.** What is on its way to an account's home must not slip past a fence of the home's old shard. So every arrival of slots outdated all that any gateway had
learned for that shard, of whichever account. A new shard needs an opening for nearly every payment, and it had several arrivals a second. A request that needed longer than the gap
between two of them started again, and could do so for as long as the growth lasted. Changes of an account's status or terms were turned away by the same rule.

**Fix.** From cluster version 9 a shard lists its last 32 arrivals, and each outdates only what concerns the accounts in its slots. One that drops off the list outdates everything
before it, as all did. So an account that has moved is treated exactly as before.

We did not simply drop the rule for sources that have no fence. Several later kinds of evidence have only ever been tested with it.

**Test.** `ArrivalsTest`.

**Cost.** The row of the fences grows by up to 32 short entries.

**What stays.** Once a forced quorum has touched either shard, an arrival outdates everything, as before. The janitors' dated work on a new shard still starts again during a growth.
