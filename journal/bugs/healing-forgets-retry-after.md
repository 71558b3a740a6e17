# A new leader forgot Stripe's `Retry-After`

**Found by** an independent tester, a model.

**How it showed.** The list of events answered 429 with `Retry-After: 40`. Shard 0's leader was killed, and the new one made two to four requests after 5 s.

**Cause.** Only the reading node's memory had the time to wait.

**Fix.** A failed round saves the end of the wait in a register of shard 0, and a node that begins to read obeys it. Stripe's two lists share one register, as they share one limit. An end that is over
eleven minutes away is ignored, since a wrong clock must have dated it, and would otherwise delay each new leader until that date.

**Test.** `HealerTest.theNextLeaderObeysRetryAfterForAsLongAsItCanHold`.

**Cost.** One write for each such answer, and one read as a pass resumes. Release 0.7.0 never reads the register. A leader that dies between the answer and that write still takes the wait with it.
