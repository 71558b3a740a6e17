# Backups had no fitting limits on a node with many replicas

**Found by** an independent tester (a model), as two leads from reading the code. Tests then showed both.

**How it showed.** A node held at most 256 cuts, and a backup takes one of every replica. So with over 128 replicas, an interrupted backup made the node refuse the next for five minutes. Each cut was also hashed at once, on a thread and with a reader of its own.

**Cause.** The limit on cuts dates from when a backup cut only one replica of each shard. The hashes had none.

**Fix.** The limit counts backups, by their times, and is 32. A node hashes as many cuts at once as it would restore shards. There is no queue: a hash begins when the command next asks for it, so the cuts of a command that has died take no turn.

**Test.** `CutsTest`.

**Cost.** A node with one replica takes 32 backups at once, where it took 256.
