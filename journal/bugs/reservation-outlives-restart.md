# A dead node's leave to stop outlasted its restart

**Found by** an independent tester, a model.

**How it showed.** `can-stop` said yes for a node that was down. However often that node restarted, the next was refused for ten minutes.

**Cause.** A silent node has no process on record, and may only be cut off, so its return was never taken for a restart.

**Fix.** A node reports its process's age, and one that is younger than the leave has restarted.

**Test.** `StopCheckTest.aNodeThatMayStopCountsAsDownUntilItHasRestartedOrItsTimeIsUp`. It needs the new field, so only the tester's
script was seen to fail.
