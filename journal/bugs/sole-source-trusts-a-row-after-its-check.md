# A sole source acted on a row that went wrong after its check

**Found by** the developers, whose test demanded the wrong result. An independent reviewer (a model) called it a bug.

**How it showed.** A forced survivor lost the row of a reversal in memory after its check, and reversed the transfer again.

**Cause.** The rows in memory were checked once, as the replica came to stand alone.

**Fix.** Each entry of a memtable keeps 32 bits of the hash that the shard gave the row. While no other replica confirms its answers, a leader compares that with the very bytes that it reads, and halts if they differ.
It then loads its files and replays its log. [The journal](../a-checksum-for-each-row.md) has the design, the cost and what is left.

**Tests.** `SoleSourceTest.aSoleSourceDoesNotActOnARowThatGoesWrongAfterItsCheck` and the two after it, and `IntegrityTest.aCheckedReadThrowsAtAWrongRowAndAtNoOther`.
