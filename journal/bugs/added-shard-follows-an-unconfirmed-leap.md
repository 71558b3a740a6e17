# A shard that was added under an unconfirmed date followed it

**Found by** a tester, a model, on a real node whose clock was three days ahead at a start.

**How it showed.** Writes got 503, as they should. After `cluster shards`, all of ledger time was three days ahead for good.

**Cause.** The wait is kept with a shard's unchecked stop, and a new shard has had no stop. It took its first time from another shard, followed its leader's date at the next entry, and took the others along.

**Fix.** A shard whose first time is over ten minutes behind its leader's date notes that as an unchecked leap. Refusing `cluster shards` instead would have missed a shard that was added just before the stop.

**Test.** `UnconfirmedGrowthTest`.

**Cost.** None while the date is confirmed.
