# A growth made keys forget their shard's downtime, so they paid again

**Fixed from cluster version 5, but for keys that an old target's horizon has already passed.** **Found by** the tester of the core, a model, on real nodes whose day was cut to 10 s.

**How it showed.** One of two shards was down for longer than a key's life, and its keys still replayed afterwards. The cluster then grew, and 18 of 57 paid again, well inside their retention.
With the usual settings it takes a shard that is down for over two days while another runs, and then a growth.

**Cause.** A new shard took the gaps of only the first shard that gave it slots. It counted the others' downtime as time that had been seen. So it did a stop of any source between the copying of its claims and the handover.

**Fix.** A target takes the gaps of every source, with its first claims and again with the last page of the move (`InheritedGaps`). A first version packed them when the slots paused, and the tester of this fix, a model, saw that a stop after that was missed. For each time it keeps the most that any of them has not seen since. A union of the gaps would have added
up separate stops, and would have grown each time that joined gaps met their originals again.

This can take the target's horizon back, which is safe only while no row can have left its store. So it goes back only until it passes the shard's first time, which is a key's life after the shard was made.
An older shard takes the gaps too, but keeps its horizon as a floor, which is stored in its header. The horizon then stands still until the gaps are made up for.

**What is left.** It changes how entries are applied, so a growth at version 4 still has the bug. Finalize first.

A claim that is behind an old target's horizon when it arrives is still forgotten there. The tester of this fix showed two ways to an old target on real nodes, besides stray slots: a source that is down for a key's life during a growth,
and a plain growth from 139 shards to 140, where rounding makes an old shard's share grow by a slot. Two more changes were considered and not written:

- The move could wait until such claims have left their retention. That can take a whole retention, with the slots paused if the stop came after the handover, and there was no time to test what waits for a move.
- The shares could be rounded so that none grows. Nodes of two releases would then disagree about an even spread, and existing clusters would start to move slots.

**Tests.** `MovedKeysTest`, whose `alsoAtVersion4` and `alsoIfTheOldTargetsHorizonHasPassedTheKey` are expected to fail.

**Cost.** One row for each new shard, up to 16 bytes in an old target's header, and one more parcel for each move. Any key of a target lasts longer, and may get 503 meanwhile, if one of the target's sources was down for longer than the key's own shard.
