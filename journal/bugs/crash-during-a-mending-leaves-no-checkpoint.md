# A crash as a replica took a peer's state left it with no checkpoint

**Found by** the whole-node simulation, in a test that had once excused all damage on that node.

**How it showed.** A probe found that a loss of power between two renames would leave a log that no checkpoint reaches.

**Cause.** The old checkpoints were moved away, and then the copy was moved in. That was known, and thought harmless, since only damaged replicas took a peer's state. One that gives up a wrong row does too, and its files are whole.

**Fix.** A start that finds the first rename done makes the second.

**Tests.** `UntriedRowsTest.bothGiveWayOnceTheSoundReplicaIsBack` failed. `RepairTest.aCrashAsACopyReplacesTheCheckpointsLeavesTheCopy` does not depend on a probe's luck.
