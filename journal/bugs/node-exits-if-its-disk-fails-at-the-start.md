# A node exited if its disk failed as it started

**Found by** an independent tester, a model.

**How it showed.** A running node outlasts a full or failing disk, but one that started on it exited, and under `up` nothing started it again. If the disk filled during the check for hard links, the message told the operator to put the data on one disk.

**Cause.** The syncs and the `pid` file come before any replica, and only replicas tried again. The check took every failure of a link for a file system that has none.

**Fix.** A start that fails for want of space or with an I/O error logs that, and is made again after a pause that doubles up to 10 s. Any other failure, such as a wrong permission, still ends the process. The check of links passes over such a failure, as it already did for its other files.

**Tests.** `FailingStartTest`, on a real process, and `HardLinksTest.aDiskThatFillsAtAnyStepIsNotTakenForOneWithoutLinks`. Both failed before.

**Cost.** A supervisor no longer sees such a node exit. It does not listen, so probes and alerts see it as down. The JDK gives no error numbers, so the rule goes by the system's English words, which the launcher's locale ensures.
