# `end-resending` missed a shard whose first move both sides had lost

**Found by** seed 248 of `ForcedQuorumTest`, after an unrelated change had shifted its schedule.

**How it showed.** Shard 3 put a key off until `cluster end-resending`. A gateway whose map had two shards gave that word, and
found no shard waiting.

**Cause.** A gateway finds the shards beyond its map by asking each whom it has given slots to. Forced quorums had lost
shard 3's only move on both sides, so no shard named it. But newer maps still sent orders there, and their claims led any gateway there.

**Fix.** `end-resending` and the confirmation of clocks also go to every shard that another knows to have been forced. A shard that
has lost its arrival has been forced, and tells the others as it mends.

**Tests.** `LostFirstMoveTest.theEndOfTheResendingReachesTheNewShard`, and the seed.

**What is left.** Reads of the whole ledger still go by slots, so they can [miss such a shard](../../docs/known-issues.md) on a node
whose map is from before the move. A real node is that far behind only until gossip brings it a map, whereas the simulation's gateway may never
get one. Naming forced shards in every status would close this, but it changes a reply that replicas compare, and would make feeds wait for a forced shard that has never had slots.
