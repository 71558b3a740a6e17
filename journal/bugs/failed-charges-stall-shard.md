# Ten failed charges stalled a shard for a minute

**Found by** an independent tester, a model.

**How it showed.** A charge with 20,000 refunds failed, and ten more failures followed. An unrelated payment waited 55
s.

**Cause.** Each failure listed the matter of every refund before and after, and the two lists were compared item by
item.

**Fix.** The lists are compared as sets. A failure lists only its own charge's parts, and a new or repeated one reads
none. What is left counts towards an [allowance of work](../entry-work.md). The wait is now 0.1 s.

**Test.** `EntryWorkTest`.

**Cost.** A batch about one large payment takes several entries, and may get 503 in part.
