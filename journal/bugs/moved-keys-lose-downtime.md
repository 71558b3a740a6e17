# A growth made keys forget their shard's downtime, so they paid again

**Fixed from cluster version 5.** **Found by** the tester of the core, a model, on real nodes whose day was cut to 10 s.

**How it showed.** One of two shards was down for longer than a key's life, and its keys still replayed afterwards. The cluster then grew, and 18 of 57 paid again, well inside their retention.
With the usual settings it takes a shard that is down for over two days while another runs, and then a growth.

**Cause.** A new shard took the gaps of only the first shard that gave it slots. It counted the others' downtime as time that had been seen. So it did a stop of any source between the copying of its claims and the handover.

**Fix.** A target takes the gaps of every source, with its first claims and again with the last page of the move (`InheritedGaps`). A first version packed them when the slots paused, and the tester of this fix, a model, saw that a stop after that was missed. For each time it keeps the most that any of them has not seen since. A union of the gaps would have added
up separate stops, and would have grown each time that joined gaps met their originals again.

This can take the target's horizon back, which is safe only while no row can have left its store. So it is done only until the horizon passes the shard's first time, which is a key's life after it was made.

**What is left.** It changes how entries are applied, so a growth at version 4 still has the bug. Finalize first. Slots that move to a shard which is older than a key's life get no more time either, as when stray slots return after a forced quorum.

**Tests.** `MovedKeysTest`, whose `alsoAtVersion4` and `alsoOnAnOldTarget` are expected to fail.

**Cost.** One row for each new shard, and one more parcel for each move. A key that has moved lasts longer, and gets 503 meanwhile, if another source of its new shard was down for longer than its own.
