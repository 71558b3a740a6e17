# After three forced quorums, the retry of a refund with no id got `idempotency_key_reused`

**Found by** the tester of the core, a model, by reading. A scripted test showed it. It was not shown on real nodes.

**How it showed.** A rival survivor brought a refund back, and the mending gave it a new claim. The key's shard then lost that claim too. The same request was refused as another body, though no money moved twice.

**Cause.** A lost claim is rebuilt from its result. That told a made-up refund id from a caller's by the claim's time, which the first mending had replaced.

**Fix.** A made-up id is known by its first half, which is 64 bits of the key's hash.

**Test.** `RivalSurvivorTest.aRefundWithNoIdStillReplaysIfItsKeysShardThenLosesThatClaim`.

**Cost.** None.
