# At version 4, a node that woke in a move began a needless mending

**Found by** the stories of `ForcedQuorumTest.aClusterAtVersion4IsMended`, in seed 1989.

**How it showed.** A shard that had nothing to mend answered 503 for a while. No real order is known to allow it, since one beside a paused node [finalizes or is declined](paused-node-harms-version-4.md).

**Cause.** The node was paused just after it had heard that a move's source was unmended. It woke after that mending, and told the move's target to mend what the source would send.

**Fix.** It asks the source again before it does that, and starts the move afresh if the mending has ended.

**Test.** `PausedMoverTest`, which pauses the node at thirty points. Other changes had shifted the timing of seed 1989, which passed before the fix.

**Cost.** One more round trip in a move whose source is unmended.
