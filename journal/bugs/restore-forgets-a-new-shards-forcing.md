# A restore forgets that a new shard was forced

**This is open.** It is a wait, and loses nothing.

**Found by** seed 550079 of the whole nodes' losses, on 392a5d26.

**How it showed.** An added shard was forced before it had any slots. The ledger was restored from the archive to a time during the other shards' mending. They remembered that forced quorum, the restored shard lacked it,
and their mending refused for good.

**Likely cause,** from reading. The archive restores a shard that has no slots yet as empty, and so drops the entry that records its forced quorum.

**Untried fix.** A shard that has never had a slot loses nothing in a forced quorum, so it could take a note of its own.
