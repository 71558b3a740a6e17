# A slow shard held up the reads of merchants that were not on it

**Found by** an independent tester (a model), in the new queue for wide reads. No release had it.

**How it showed.** One cell's syncs took 800 ms, while a node read 300 wide accounts a second. Reads of merchants that were only in the healthy cell had a median of 1,256 ms, where 0.8.0 had 71, and 15% got 429. No answer was wrong.

**Cause.** A read kept its places on every shard until it ended. Those that waited for a slow shard so held all places of the healthy ones.

**Fix.** A gateway's own sweep gives a shard's place back when that shard has answered. A shared sweep cannot say that, so its reads have places of their own, and only a read that needs every shard waits for those.
Any other is then swept by its own gateway. An account that was last seen on only most shards asks its home first, if it would have to wait.

**Test.** `SweepsTest.readsThatWaitForOneShardHoldUpNoAccountThatIsNotOnIt`. In the case above, those reads now have a median of 12 ms, and all are answered.

**Cost.** While the shared sweeps are behind, leaders get more frames for accounts that are not on every shard.
