# A new leader forgets Stripe's `Retry-After`

**Open. Found by** an independent tester, a model.

**How it showed.** The list of events answered 429 with `Retry-After: 40`. Shard 0's leader was killed, and the new one made two to four requests after 5 s.

**Cause.** Probably only the reading node's memory has the time to wait. No fix was tried, and no test shows it yet.
