# A growth crawled after a restore

**Found by** two seeds of the simulation, and then by an independent tester (a model), before any release.

**How it showed.** A backup was taken during a growth, and restored. The map lagged behind the shards, and the leader noted 509 slots one at a time, though they had
arrived already. That took 40 s. No answer was wrong.

**Cause.** `MoveSize` learned nothing from a move that found its slots already there. After the first fix it still kept its last estimate of the rows in a slot. A new
leader asks for one slot and first finishes the larger move that is under way, so that estimate was far too high.

**Fix.** Each such move halves the estimate. Forgetting it at once would let the next real move be four times too large.

**Test.** `MoveSizeTest.slotsThatAreThereAlreadyAreNotedInBulk`, and the test after it.

**Cost.** The first real move after such ones may be too large, and so pause for longer.
