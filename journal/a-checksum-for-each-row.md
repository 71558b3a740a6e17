# A checksum for each row in memory

## The problem

[A sole source](a-sole-source.md) checked its memory once. A row that went wrong after that was used. An earlier trial kept separate fingerprints and checked them in a rehearsal.
It needed 8 GB for a billion keys, and lost the race whenever the row went wrong between the rehearsal and the entry.

## The design

- **The checksum lies in the row's entry.** It is the low half of the term that the shard already makes for [the proof](a-standing-proof.md), so a write hashes nothing more. Only rows in memory have one, at four bytes each.
- **The copy that is handed over is checked,** so there is no time between the check and the read. A scan checks tombstones too. A look-up that finds nothing checks the entry that its tag leads to, in case the key has changed.
- **A failure halts the replica.** The entry is in the log by then, but nothing that it did is durable, so a replay from the last checkpoint gives the right outcome. The earlier trial had taken an entry to be beyond recall.
- **It is on only while nobody confirms the answers.** The views of the audit and the full check never check, since they must be able to name a wrong row.
- A flush that finds a wrong sum moves the row to a file, where it has no checksum. So after any new fault a sole source logs an entry before it answers, and that starts the full check.

Our first version halted at every failed read. A replica that has findings reads its known wrong rows beside each rehearsal, so it now only refuses those reads, unless a mending must pass them.

## Cost

Three nodes with three shards shared 32 cores, and took batches of payments flat out for 10 s, alternating three times. They made 349,000-513,000 a second before (median 465,000),
and 462,000-487,000 after (median 468,000). The slowest run was disturbed by its host. No cost shows, but one of a few percent is not ruled out. A sole source was not timed.

## What is left

| Fault | Why it is still open |
|---|---|
| A value goes wrong in the shard's own objects, or before it is hashed | The checksum is then that of the wrong value. Only a second computation could tell. `SoleSourceTest.aSoleSourceDoesNotActOnARowThatWentWrongBeforeItGotItsChecksum` shows it |
| A block in the cache, a filter, or a slot of a memtable's index | A lost slot looks like an absent key. Not attempted |
| A write uses a wrong row of a file as the last sound replica dies | The row is in the checkpoint, so a replay repeats the write. Mending it from the journal was rejected before. The shard stops, as `UntriedRowsTest.aShardGoesOnAfterAWriteHasUsedAWrongRowAsItsLastSoundReplicaDied` shows |
