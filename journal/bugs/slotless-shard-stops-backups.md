# No backup could be taken while an added shard had no slots

**Found by** the tester of the operator's tools, a model.

**How it showed.** A growth from one shard to six waited for a node that had died. Every shard had a leader, but each backup took two minutes and exited 3, since "the clock of shard 2 stands still".

**Cause.** A cut is made when a log entry passes its time. A shard without slots has no janitor and no callers, so it logged nothing.

**Fix.** A node that is asked for such a shard's cut brings it shard 0's time. Leaving those shards out would fail every backup during which one got its first slots, and would miss slots that a forced map has forgotten.

**Test.** `BackupTest.shardsThatRunAndHaveNoSlotsYetStopNoBackup`.

**Cost.** A few empty entries for each such shard and backup.
