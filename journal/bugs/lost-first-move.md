# `end-resending` missed a shard whose first move both sides had lost

**Found by** seed 248 of `ForcedQuorumTest`, after an unrelated change had shifted its schedule.

**How it showed.** Shard 3 put a key off until `cluster end-resending`. A gateway whose map had two shards gave that word, and
found no shard waiting.

**Cause.** A gateway finds the shards beyond its map by asking each whom it has given slots to. Forced quorums had lost
shard 3's only move on both sides, so no shard named it. But newer maps still sent orders there, and their claims led any gateway there.

**Fix.** `end-resending` and the confirmation of clocks also go to every shard that another knows to have been forced. A shard that
has lost its arrival has been forced, and tells the others as it mends.

**Tests.** `LostFirstMoveTest.theEndOfTheResendingReachesTheNewShard`, and the seed.

**The rest of its kind.** Reads of the whole ledger went by slots too, so a trial balance on a node with an old map missed what such a shard had recorded. So did the archive's count of
the shards that a restore needs. From cluster version 8, the count of shards in every status, trace, horizon and archived chunk includes those that the shard knows to have been forced.
A forced shard records nothing until every shard in use has noted its forcing, so a reader that asks any of them learns of it (`LostFirstMoveTest.aTrialBalanceHasWhatTheNewShardRecorded`).

The price is that such reads wait for a forced shard that has never had slots. We did not instead stop a shard without slots from recording: claims on other shards may already lead to it,
and it may have records from an earlier release.
