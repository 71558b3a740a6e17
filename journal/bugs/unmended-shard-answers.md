# A forced shard gave wrong answers before it was mended

**Found by** the fixer of the mending, a model, by reading and from the testers' leads.

**How it showed.** Until its first entry after the order, the shard said that a key with a surviving payment had none. Until the walk over the accounts had ended, a merchant
showed too small a balance, a payout got a recorded 402, and rights could be spent twice. A home that moved meanwhile showed the same on its target.

**Cause.** A shard learned of a forced quorum only from a log entry, and held back only new keys, and those only until its claims were back.

**Fix.** The host logs an empty entry before the first read. Until the mending has ended, the shard gives no balance of its own accounts, and at version 5 executes no order, and gives no
rights. No move begins meanwhile, and the target of one that was under way must mend too.

**Tests.** `DeposedLeaderTest`, and `MendingTest.aHomeShowsNoBalanceUntilItHasBeenMended`, `aHomeThatMovesBeforeItIsMendedShowsNoBalance` and
`aPayoutIsNotRefusedForLackOfWhatTheHomeHasForgotten`.

**Cost.** The shard stays unavailable for the walk as well, which grows with the cluster's accounts. Eight shards are now walked at once. Each move of slots first asks every shard.

**At version 4** refusing an order would be a new rule. So the leader takes such commands out of a frame before it logs it, and answers them itself (`HeldBack`).
`ForcedAtVersion4Test.noOrderIsDecidedBeforeTheAccountsAreMended` gets ten false 402s without that. Replays get 503 there too until the mending has ended.

**What failed.** Walking shards at once left accounts unreadable in 4 of 2,000 stories. The old walk had met each part twice, and relied on that when a part's era was
later than its home's. Such a part is now told again.

Waiting for the mending also turned a quiet stall into an outage, in 33 of 800 whole-node seeds. A shard with no slots yet had no janitor, so if it was forced its doubt never
ended, and the others waited for that. It now gets one. `ForcedGrowthTest` shows it.
