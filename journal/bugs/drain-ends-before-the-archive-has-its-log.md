# A drain ended while the archive still wanted the node's log

**Found by** an independent review of the known limits (a model).

**How it showed.** A shard moved whole during a short outage of the archive. The old nodes were removed, and the command said to stop them. They alone had the outage's log, so
its times could never be restored.

**Cause.** The map removed a node as soon as no shard listed it. The node kept its replica for the archive, but nothing waited for that.

**Fix.** From cluster version 9, in a cluster with an archive, shard 0's leader removes a drained node once it reports no replica or misses three surveys (`Drains`). The node deletes a replica
when the archive has its log, or after an hour, as before. `cluster drain`, `cluster wait` and `settled` all follow the map, so all of them wait.

**Not built.** Waiting in the command alone, which would leave out replacements and users of the API. Waiting for a node that is down, since most replaced nodes never return.

**Test.** `ArchiveIdentityTest.nodesThatAreSwitchedOffOnceTheyAreRemovedLeaveNoGap`, and `aDrainedNodeThatIsDownIsNotWaitedFor`. Their helper used to await a settled map during the outage,
which was the bug. It now awaits settled shards.

**Cost.** A drain takes a moment longer, and up to an hour longer while the archive is down.

**A bug of the fix.** A second tester, a model, drained a node whose disk hung. Its first deletion never ended, so it kept its other replicas, and was never removed. The sweep no
longer waits for a deletion, and a halted replica counts as down (`HungDrainTest`).

**What is left.** A draining node that is paused for four seconds counts as down, and its drain ends. A longer silence should be required.
