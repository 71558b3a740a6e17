# A link whose opening was lost never retired

**Found by** the tester of the core, a model, by reading. A test then showed it.

**How it showed.** A merchant's home allowed a shard to post, and the gateway died or gave up before it had told that shard. The merchant's balance then needed that shard for ever, and not for ten minutes, unless a later payment opened the part. Nothing was lost or wrong.

**Cause.** Only a part's own shard retires it, and that shard had no part, or one that had retired already. A gateway delivers an unused invitation again and again, but only while it lives, and never did so for a `Join`.

**Fix.** The home's janitor walks its accounts, asks each active link's shard for the part's epoch, and delivers the opening if that is behind (`StrayLinks`). The part then retires like any other. It uses only queries and commands that 0.4.0 has.

**Test.** `NeededShardsTest.aBalanceStopsNeedingAShardWhoseGatewayDiedBeforeItDeliveredTheOpening`.

**Cost.** During a pass each shard reads 200 accounts a second, and one row for each of their active links. A pass takes about 80 minutes for a million accounts, and starts again with each new leader.
