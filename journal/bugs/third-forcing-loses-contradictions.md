# A further forced quorum loses the exceptions of keys that paid twice

**Found by** the tester of the fixes to the mending, a model.

**How it shows.** A [rival survivor](second-survivor-pays-twice.md) brought back 20 payments that had been made again, and each was listed. Two other shards were then forced on a survivor that had missed this. Only 10 stayed listed.
`verify` still exits 1, and names the payments.

**Cause.** An exception is kept by the shard of its subject's slot, and only the rival's mending raises it.

**Why it stayed in 0.5.0.** A forced quorum may lose what only the lost replicas held. A fix would have every mending walk the other shards' results, or keep this exception on the shard that raised it. Neither was tried.

**Fix.** Since 0.6.0, [such an order is declined](../checking-an-order.md).

**Test.** `RivalSurvivorTest.aRivalIsDeclinedThoughTheOtherShardsHaveLostTheFirstMending`.
