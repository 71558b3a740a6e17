# A damaged survivor's order waited, and the command exited with 0

**Found by** an independent tester, a model.

**How it showed.** One bit of the survivor's store was wrong. Its order waited for it to apply its log, and `status` advised another order.

**Cause.** A replica that has stopped at damage looked like one that is still applying.

**Fix.** It declines, and says to move that shard's files aside, after which it takes the archive's copy. We first named all of `data/`, and a tester lost the node's sound shards by that. Rebuilding its state from the archive while keeping its log would save the last seconds too, but was not tried.

**Tests.** `ExaminedOrderTest.aReplicaThatCannotApplyItsLogDeclinesAndSaysWhatToDo`.

**Cost.** None.
