# A lost checkpoint had the window's log pruned

**Symptom.** In seed 61015658, a restore called a chunk missing that nothing had damaged.

**Cause.** A shard's only checkpoint was deleted. After the next one, the pruner removed every earlier chunk, though they were seconds old. The next leader found no log, and shipped it again in other chunks, none of which began where that checkpoint said.

**Fix.** No chunk is pruned while the store's date has it within the window.

**Test.** `PruningTest.theLossOfACheckpointDoesNotMakeTheWindowsLogLookNeedless`.
