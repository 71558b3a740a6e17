# Old keys leave memory

## The problem

Every run's filter and index stayed in memory, at 1.45 B a key, and a node that had no room for more refused requests. Twelve one-core machines carry 25,000 payments a second,
but 65 billion keys needed about 250 of them for their memory alone. `verify` also held a bit for each retained key, which is 2 GB at that size.

## Options

These figures came from a prototype, on one core that looked up 3,125 keys a second past the page cache.

| Way to find an old key | Result |
|---|---|
| Page the eight buckets' filters | 25,000 reads a second and 21% of a core, and the present bucket's 2.4 GB of filters stay |
| Cache 1 GB of pages | It would save 4% of the reads |
| Spend that on a filter of one bit | It would save nearly half. Not built, and worth it only where reads are dear |
| **One sorted summary of all sealed runs** | One read, 3.07 B of disk and 0.006 B of memory a key. Of a billion keys none was missed, and 0.008% of new ones hit falsely |

| Way to read a batch of 10, 100 or 1,000 | CPU for a key, µs | The median batch, ms |
|---|---|---|
| `pread` in turn | 66, 53, 51 | 1.7, 14, 164 |
| `O_DIRECT` on 16 workers | 64, 27, 16 | 0.6, 2.8, 23 |
| **`posix_fadvise`, then `pread`** | 35, 20, 16 | 0.5, 2.2, 18 |
| Linux AIO | 29, 12, 9 | 0.5, 2.3, 13 |
| io_uring | 28, 12, 10 | 0.5, 2.2, 15 |

On three patched nodes, p99 was 14 ms with no reads, 15 with AIO and 19 with `posix_fadvise`, all within each other's ranges. It was 23 if followers read only when applying, and 87 if they read in turn.

The prototype's author chose AIO with a fallback. We took `posix_fadvise` alone, for about 2% more of a core. It is only a hint, so there is one path that reads and checks a page, and the
simulation and the fault tests run it. A machine with spare page cache also gets hits from it.

## What was built

- **Paging.** A filter or an index is held whole or read in pages, and the node ranks them: unsealed keys, other tables that every request reads, and then history from the newest.
  A page table for every filter would have been simpler to rank, but would cost a ledger that fits a further cache miss for each probe.
- **No new format.** The prototype's plan had runs without filters and a new manifest. Here a sealed run keeps its filter on disk, for 1.2 B a key, and a summary file names its runs itself.
  So a summary is right in any store that has those runs, a damaged one falls back on the filters, and an older release reads everything. Summaries join checkpoints only at version 6,
  and never a lone replica's, since a start needs every file of its checkpoint.
- **Answers, not pages, are kept** from an entry's fetch until it is applied. At 3,100 keys a second, pages would be 12 MB a second of garbage that outlives a young collection.
- **Sealed runs are not merged** until there are 256. A ribbon filter that is being built now waits in a scratch file, since a 64th of a large shard would take 150 MB of heap.
- **`verify`** deals its notes into piles in a scratch file. It still makes one look-up for each key, so its memory is bounded but its time is not.

**A wrong guess** was that a shared arena can be closed under its readers, who then go to the file. [It interrupts them](bugs/freed-filter-interrupts-reader.md).

## Measured

The [drill's figures](#keys-that-outgrow-memory) are in the manual. Its summary took 3.8 B a key, more than the prototype's because fewer keys share a slot.
Its first run had no expiry, because the store kept the dates of its own manifest, so the expiry comes from a second run. That also had the fix above.

| Before and after, on a shared machine | Before | After |
|---|---|---|
| `CostTrial`, which fits in memory: µs of CPU a payment. Runs that met a time limit are left out | 2.50, 2.75, 2.80 | 2.38, 2.94 |
| [`KeySearch`](trials/key-search/KeySearch.java): µs for the first notice by key, 12 periods of 10,000, nine rounds | 180 (164-190) | 26 (20-32) |
| The same with 48 periods, one run | 747 | 61-70 |
| The same with 12 periods of 300,000, one run | It met the time limit | 26-28 |
| The same on a young ledger, one run | 3.4-6.8 | 6.9-8.6 |
| A refund by key afterwards, 12 periods of 10,000 | 12 (8-15) | 18 (13-25) |

A search is now one read, and about 1 µs for each period, which goes to naming and looking up its row four times over. The last two rows are worse, and we did not find out why.
Those runs last a few seconds, and the refunds were still getting faster from round to round.

## Not done

- Nothing was measured on three replicas, on cloud volumes or beyond 400 million keys.
- A page of moving claims opens a cursor on every run, so with 70 sealed runs it reads 70 blocks for 1,000 rows. Moving billions of claims will need larger pages.
- Paged filters and cold blocks are read in turn. Only the summary's pages are read together.

## Keys that outgrow memory

`tools/drills/old-keys.sh 400000000` compares an empty node with one that has 402 million keys. Each has one core, one replica and a heap of 1 GB, and takes the standard mix through the client at
3,100 payments a second. The full node has 106 MB for its 508 MB of filters and indexes, and its files are dropped from the page cache several times a second.
Its old claims are synthetic, but for the 3,000 that are retried. The machine, a 32-core AMD EPYC, was busy with other work, and the host of its virtual disk may have cached reads.

| Three alternating runs of 45 s | empty | full | goal |
|---|---|---|---|
| p99 of a payment | 12.9, 13.6, 8.1 ms | 11.7, 13.7, 11.0 ms | Within 1.3 times. The third pair missed it, at 1.36 |
| p50 | 1.1 to 1.5 ms | 1.7 to 1.9 ms | |
| CPU a payment | 207 to 213 µs | 223 to 248 µs | |
| A retry of the oldest keys: p50; p99 | 1.0 to 1.6; 6.8 to 13.3 ms | 1.6 to 1.8; 9.5 to 11.8 ms | 10 ms. Two p99s missed it, on both nodes |
| Longest wait | 42 to 106 ms | 30 to 86 ms | |

The full node held 35 MB of filters and indexes. Its page cache had 5 MB at the median, and at most 90 MB.
In 216 s with a seal of 90 s and the expiry of 50 million keys, p99 was 12.5 ms and the longest wait 51 ms. Another seal had a wait of 120 ms. A seal briefly put up to 221 MB in the page cache.
It started in 4 s, or in 66 to 101 s when it had to check 17 GB of new files and make its summary.

**The rest is an extrapolation.** Three replicas of 65 billion keys fit on **24 machines of 4 GiB**, each of which has 20 times the drill's keys at the same rate.

| Each machine | |
|---|---|
| Memory | 0.7 GB of filters and indexes and 0.95 GB for its share of 60 million accounts, of 1.97 GB |
| Disk | 0.56 TB of keys, and 0.5 to 1 TB of history for each 36 days. With a third free, 1.6 to 2.3 TB for the first 36 days |
| Reads | 3,100 a second. Provision 8,000, so that a follower can catch up |
| A seal | Half an hour in the background, twice a day |
| Rebuilding it | 4 to 7 hours at 64 MiB/s. A restore from a backup then takes about half an hour to make the summary |

## The summary as built

Once filters take seven eighths of their memory, each 64th of a shard's keys is **sealed**: added to a **summary** on disk, of which one 4 KB page says whether a key is in any
sealed run. Those runs' filters then leave memory, and **each new key costs each replica one read**. An entry's pages are read together, by a follower as soon as it receives the entry.
A key's uses in past periods are always sealed, so a search for them is one read too.

Each seal rewrites the summary in the background, a file at a time, and drops expired keys from it. Summaries are made from the runs, and no manifest lists them.

| If a summary is | Then |
|---|---|
| Damaged | Its keys are looked for in the runs' filters on disk, until that file has been made again. A replica with peers is rebuilt instead if it meets the damage in its checkpoint. |
| In a checkpoint, from cluster version 6 | A replica that copies the checkpoint can use it at once. |
| Missing, as from a backup | The replica makes it before it starts, if its filters do not fit. |
