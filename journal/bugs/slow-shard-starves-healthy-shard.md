# A slow shard took the room of the healthy ones

**Found by** a tester, a model.

**How it showed.** Two disks of one shard took 1.5 s for each fsync. Payments that needed only another shard had a median of over a second, and up to 35% got 429.

**Cause.** All shards share a loop's room for requests. Only a shard that answered nothing at all was held to a part of it.

**Fix.** A shard that lags beside a prompt one may have only its share of 64 KB of frames waiting, for each kind of frame. The rest is refused at once. The healthy shard's median is then 6 ms.

A room for each shard was not built, since a request's shards are known only after it has started. Not counting old requests against the room would have ended the control of overload, in which all
requests are old. A limit from the first slow answer on would refuse requests in every failover, so the first three seconds can still delay others.

**Tests.** `RoutingTest.aShardThatIsSlowBesideAPromptOneIsGivenLittleWorkUntilItIsPromptAgain` and `shardsThatAreAllSlowAreGivenAllTheirWork`.
