# A drain ended while the archive still wanted the node's log

**Found by** an independent review of the known limits (a model).

**How it showed.** A shard moved whole during a short outage of the archive. The old nodes were removed, and the command said to stop them. They alone had the outage's log, so
its times could never be restored.

**Cause.** The map removed a node as soon as no shard listed it. The node kept its replica for the archive, but nothing waited for that.

**Fix.** From cluster version 9, in a cluster with an archive, shard 0's leader removes a drained node once it reports no replica (`Drains`). The node deletes a replica
when the archive has its log, or after an hour, as before. `cluster drain`, `cluster wait` and `settled` all follow the map, so all of them wait.

**Not built.** Waiting in the command alone, which would leave out replacements and users of the API.

**Test.** `ArchiveIdentityTest.nodesThatAreSwitchedOffOnceTheyAreRemovedLeaveNoGap`. Its helper used to await a settled map during the outage,
which was the bug. It now awaits settled shards.

**Cost.** A drain takes a moment longer, and up to an hour longer while the archive is down.

**A bug of the fix.** A second tester, a model, drained a node whose disk hung. Its first deletion never ended, so it kept its other replicas, and was never removed. The sweep no
longer waits for a deletion, and a halted replica counts as down (`HungDrainTest`).

**Another bug of the fix.** A node that missed three surveys counted as down, and was removed at once. So a pause of four seconds during an outage of the archive ended its drain. The same tester found that.
A longer silence would only have moved the limit. Now a node that is silent, or has halted, is removed when the shards' leaders report that the archive has passed the time at which it left, or after
the same hour. That takes a few seconds with a sound archive. It is the whole hour if the archive or a shard stays down, and a new leader of shard 0 begins the hour again.
That was not enough: a leader asked only the former replicas that had just offered their log, and left a gap at once if none had. It now also asks every draining node, and waits its usual 30 s for one that is silent.
`ArchiveIdentityTest.norDoNodesThatAreSilentForAWhile` shows it. An earlier test demanded the removal of a silent node during an outage, which was this bug. Two tests now demand it once the archive is back, and after the hour.

**And one of that fix.** Replacing one dead node during an outage then took the hour too, although two replicas had kept the log. Six cases of `UnrecordedArchiveTest` showed it. We first let the hour pass in their set-up, which
changed their scene, and was the wrong cure. Now each replica reports whether its log reaches back to the archive's end, and a silent node is not waited for if every shard has one that does.

**A node that restarts** reported no replica until it had listed its disk, and was removed for that. A third tester, a model, showed it on slow disks. An empty report now counts as silence does, so there is one rule
(`ArchiveIdentityTest.norDoNodesThatRestartAndAreSlowToFindTheirFiles`). A drain then ends up to two seconds later, and waits while any shard is down.
By reading, a node that is up can now wait for two hours in an outage, since the second begins only when it has deleted its replicas. The leader should note the time when the node leaves its shards.
