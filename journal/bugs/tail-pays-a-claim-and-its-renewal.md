# A forced copy paid both a claim and its renewal

**Found by** seed 7001303 of `ForcedQuorumTest`, with no moves.

**How it showed.** A shard's new leader let a claim lapse, and the key's shard renewed it. The deposed leader was sent both second steps, and by its own clock neither was late, so it logged
two payments. It was then forced together with a copy of the key's shard that had lost the renewal, and kept both.

**Cause.** A tail was compared with every other shard and tail, but not with itself. The key's shard usually exposes the first claim as replaced, which hid the gap.

**Fix.** The tail is cut before its second result for one use of a key (`TailCheck`). No committed log has both, so that entry was never committed. The first result is judged like any other, since
nothing proves that it was the void one. The same rule covers a claim that was redirected, or lost and made again.

**Test.** `MilestonesTest.aDeposedLeaderDoesNotPayBothAClaimAndItsRenewal`.

**Cost.** One pass over the tail's results, in memory.
