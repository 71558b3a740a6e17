# Copies that lacked moves of 0.3.0 were obeyed, and a slot had two owners

**Found by** seeds 8015976 and 8027289 of `ForcedQuorumTest`, after an upgrade.

**How it showed.** Release 0.3.0 moved a slot from A to B, and then to C or back to A. Copies of A and C from before both moves were forced. B remembered an arrival, but no longer owned the slot, so nothing
contradicted A. A later copy of B, from between the moves, then owned the slot beside A.

**Cause.** That release kept only the time of an arrival. We inferred its slots from what the target still owns, which says nothing of slots that it has passed on.

**Fix.** A copy from before cluster version 6 that owns any slot must know that it has passed the time of every such arrival (`Lacks.laterArrival`). We first looked for an exact rule, from the shards' maps and their
counts of changes. But two lost moves cancel in the counts, and a slot that came back leaves the same map. The rule can decline a copy that had no part in the move, if it stopped before the last growth under 0.3.0.

**Test.** `OldMovesTest.copiesThatBothLackTheMovesThroughAThirdShardAreDeclined`.

**Its neighbour** was seed 8201294, after an order of 0.5.0. A copy lacked the arrival of some slots and their later handover, of which the next target held a page. We took "it does not own them" for "it has handed them over", so it was
obeyed, and its mending never ended. A copy that is earlier than a move which names it as the source now lacks that move (`Lacks.isBeforeItsOwn`, `OldMovesTest.aCopyThatLacksBothTheArrivalOfSlotsAndTheirHandoverIsDeclined`).
The first version of that declined a whole copy in seed 8308069, whose old mending had repeated only its own share of a wider move. In seed 8404068 another shard had repeated all of it. So the rule leaves out a copy that an older release had forced.
