# One damaged piece of old history stopped the upgrade's index

**Found by** an independent tester, a model.

**How it showed.** After `finalize`, a search for a recent hold and its void got 503 for good.

**Cause.** The walk over old records began with the evicted ones, and tried the first unreadable page for ever.

**Fix.** It does the records on the nodes first. A page that the archive cannot give goes behind all others, and is
tried again until it can.

**Test.** `OldRecordsTest`.

**Cost.** While a piece is unreadable, the shard logs one small entry a second for it. `status` keeps its `To do`, and a
search by refund gets 503, since its answer may lie in that piece.
