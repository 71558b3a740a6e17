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
- Each block in the store's cache has a checksum too, which every replica tests at each hit. A block that fails is read from its file again (`BlockCacheTest`). That is one CRC of a block for a row that had to come from disk, and was not timed.

Our first version halted at every failed read. A replica that has findings reads its known wrong rows beside each rehearsal, so it now only refuses those reads, unless a mending must pass them.

## Cost

Three nodes with three shards shared 32 cores, and took batches of payments flat out for 10 s, alternating three times. They made 349,000-513,000 a second before (median 465,000),
and 462,000-487,000 after (median 468,000). The slowest run was disturbed by its host. No cost shows, but one of a few percent is not ruled out. A sole source was not timed.

## What is left

| Fault | Why it is still open |
|---|---|
| A value goes wrong in the shard's own objects, or before it is hashed | The checksum is then that of the wrong value. Only a second computation could tell. `SoleSourceTest.aSoleSourceDoesNotActOnARowThatWentWrongBeforeItGotItsChecksum` shows it |
| A filter, or a slot of a memtable's index | A lost slot looks like an absent key. Not attempted |
| A write uses a wrong row of a file as the last sound replica dies | The row is in the checkpoint, so a replay repeats the write. Mending it from the journal was rejected before. The shard stops, as `UntriedRowsTest.aShardGoesOnAfterAWriteHasUsedAWrongRowAsItsLastSoundReplicaDied` shows |

## Why a value that is wrong before its checksum stays open

A sole source is one machine, and whatever checks it runs on that machine. A checksum shows only that bytes have not changed since it was made. So there is always a first moment at which a value exists and has none.

| Attempt | Result |
|---|---|
| Apply each entry twice, on separate copies of the shard's objects | It halves the rate just when one replica carries the shard. Both runs read the same rows, so the test's row, which is wrong with a right checksum, passes both |
| Check each row against the journal as it is read | Nothing leads from a missing reversal to the record that made it, short of reading the journal. An index for that is more rows of the same store |
| Repeat the full check without pause | It finds the row after a pass, which takes about 6 s for each million payments. A request that comes sooner still uses it |
| Answer nothing without a second source | Exact. But a forced quorum, a shard of one replica, and a death beside a fresh copy would then never serve, and each is promised to |

The test's fault is made by writing a wrong row with a right hash, behind the shard's back. Comparing the store's sums with the shard's digest would catch just that, and no fault of real memory, since the shard makes both from one value. So we did not build it for a sole source.
It would pass the test and leave the bug, as it did for [the archive's checkpoints](bugs/checkpoint-holds-a-row-of-its-uploader.md).

A second reading looked for a large object that could be switched off on a sole source. The largest is the cache of recent payments, and a flipped bit there nearly always makes only a miss.

## Why a write that has used a wrong row still stops the shard

Both running replicas have the row in their checkpoints, and the write in their logs. The sound one may have applied that entry too, so it cannot be dropped, and only the right row gives its right outcome.
A leader could rehearse its entries as soon as a check in the background finds the row, and not only once it stands alone. That would pass the test, whose row is wrong for many seconds. A write that comes
before the finding would still stop the shard, so it was not built.
