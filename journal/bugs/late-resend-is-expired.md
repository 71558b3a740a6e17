# The manual had no step for a lost request that is sent again after its day

**Found by** the tester of the core, a model, by reading. It was then shown on shards in memory, and not on real nodes.

**How it showed.** A shard was down for 25 hours and was then forced. A payment that it had lost was sent again as the runbook says, and got 422 `idempotency_key_expired`.

**Cause.** The key's claim had survived on another shard, which ran all that time. To that shard the request never finished, and its day was over.

**Fix.** The refusal is true and final, and is what the promise about a key's day says, so the product is unchanged. The manual now says to send such a request under a new key.

**Test.** `LateResendTest` follows that step.

**Cost.** None.
