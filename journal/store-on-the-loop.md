# The store on the loop

## The problem

The store had three thread pools, two sleeps, a clock and random file names, so no simulation could reach it. With every sync removed, its
tests still passed. A full buffer parked the shard's thread, which had become the node's only event loop, and so did every cold read. Filters
and indexes took 4.1 B for each key. No two replicas shared a file.

## Jobs, not threads

Flushes, checkpoints and expiry are jobs in one ordered lane, and merges are jobs in a second. A lane hands one step at a time to a
low-priority worker. Closing used to wait for the queue, which on a simulated loop would wait for ever. It now fails the queue, and
waits only for a step that is under way. Tools that have no loop run the same jobs inline.

The crash test kills, cuts power, fails writes and fills the disk. It found a fault in its first run: a start trusted a manifest that a killed
process had renamed but not synced, and a later power loss took that manifest back. A start now syncs the directory before it deletes or writes anything.

We then removed each of the ten syncs in turn. Nine fail the test. The tenth only spreads a large file's writes over time. Two of the nine order a
directory's names before its manifest, so the simulated disk learned to reorder names. Even then the test passed without them, until it aimed some crashes at the manifest.

**We thought that checking an entry's rows before applying it was enough.** The whole-node simulation still found reads on the loop in 20 of 32 seeds. The reader caught up with
a finished flush as the entry began, so a row that was in memory when checked was on disk when read. It now keeps its memtables from the check until the entry
begins. That left 12 of 40 seeds, and 16 of 40 after other changes. The last that we traced were reads that the ledger had not named.

**A filter's false positives are hand-offs.** At 12 bits a key, an entry that asks for a thousand absent rows nearly always has one. And a row that
is only read never reached the row cache after a start. So a table that fits is loaded whole, and then needs no filter.

## Cost

`CostTrial` makes a shard's reads and writes with no ledger above them: 200,000 customers, entries of 1,000, a checkpoint after each million. It ran on
one core of a busy 32-core EPYC, background work included. The trial's own work is about an eighth of each figure.

| ns of CPU a payment | at 57f264a | at 28be57d |
|---|---|---|
| One claim, two accounts and a record; three pairs, side by side | 2,601, 2,623, 2,562 | 2,205, 2,170, 2,117 |
| With a separate result and a notification | 3,787, 3,894 | 3,191 (one run) |

**The goal of 1,000 ns is missed by half.** Totals moved by a tenth from run to run, so single changes were judged by their share of a profile.

| change | by itself |
|---|---|
| Remember which keys a prefetch found absent | Filter probes in reads fell from 5.9% to 0.9% (one profile each). |
| Larger memtables of claims, and merges of 8 in place of 6 | Merging fell from 13.7% of 12 million payments to 11.0% of 22 million. Not separated, and not the same length of run. |
| Load rows 64 at a time as the reads reach them, and not all at the entry's start | Reads and prefetches fell from 26.4 and 26.5% to 19.7 and 20.2%. |
| Journal blocks of 24 KB in place of 6 KB | Building Huffman tables fell from 1.2% to 0.4%. The journal is no smaller. |
| Chunks of 1 MB in place of 64 KB | **Nothing here**: reads took 13.4 and 13.6% before, 14.0 and 13.2% after. Kept because small cloud machines spent 6.4% on the chunks' lengths; not measured there again. |
| Search a batch's ribbon partitions level by level | With a month of keys, ribbons fell from 0.82 to 0.57 of the driver's own time (one profile each). |

**Wrong guess: that entries of 1,000 were no worse than entries of 100**, because their totals were within 4%. The profiles differed, 14.9% against 6.9% in reads. Rows
that are loaded a millisecond early are gone again, though they would fit in the second-level cache.

What is left, at 28be57d: flushes and merges about 30%, reads 20%, compression and the JVM 11%, writes 5%. Nearly all of it is cache misses and the kernel's copies. The next step is a dense
table of accounts that changes in place. It was built [later](resident-tables.md), and not here: the audit holds a view at all times, so every row would still need its old version. Memtables stay on the
heap, in recycled chunks, and the collector took 1-3 ns a payment in the trial.

## Memory for keys

| filter for a finished bucket | B a key | false reads, over 8 buckets |
|---|---|---|
| Bloom, 26 bits (before) | 3.25 | under 0.05% |
| Ribbon, 16 bits | 2.13 | about 0.01% |
| **Ribbon, 9 bits** | 1.20 | about 1.6% |

The sizes are measured, and the rates follow from the bits. A ribbon is solved in partitions of 16,384 keys, so a merge builds it as it goes, with no list of all hashes. Its equations are salted
with the file's random name.

False reads are a real price. A shard at 75 payments a second makes one a second, but a batch of 1,000 nearly always waits for a worker. So the
narrow filter is only for finished buckets of over 2 million keys. Young runs keep their Bloom filters, which are quicker to build and to probe.

The first month came to 1.90 B a payment and not 1.5, because the payment states' filters, which we had left out of the sum, took 25 MB. Keeping those only on
runs of up to a million rows, and dropping separators that a prefix already gives, made it 1.58. Of that the keys take 1.44.

Merges share one lane, the shortest first. At first a merge's rest held up the whole lane, so a lane now rests only when it has one job.

## Segments

Replicas checkpoint at different times, so their runs end at different records. The journal's memtable is now also frozen after every 262,144 records. A piece that a
checkpoint cut short is compressed afresh with the rest of its segment, which makes the blocks the same everywhere. The name ends with a SHA-256 of the file, since
catch-up and backups trust a name, and a replica with a wrong journal must not share one.

We first joined segments eight at a time, twice over. On small machines that copying was 1.4% of all CPU, so they are joined once, 32 at a time. A checkpoint
still links every file, so its cost grows by one link for each 8 million records. Runs from 0.3.0 stay as they are, and the other tables still differ between replicas.

## The bytes of a payment in 0.6.0

These are the bytes of a payment, its key and its success notification on one replica. **Plain** payments have ids like `customer-123456` and no metadata.
**Realistic** ones have UUIDs for ids, and two fields of metadata.

| part | disk, plain | disk, realistic | filters and indexes | kept |
|---|---|---|---|---|
| Claim, and its result unless the claim's row holds it | 65 B | 65 B | 1.44 B | while the key is |
| Journal, compressed | 30 B | 86 B | 0.08 to 0.2 B | for ever |
| State and statement marks | 14 B | 16 B | 0.04 B | for ever |
| [Use of the key](../docs/using/notifications.md#expired-keys), estimated. None if keys are kept for ever | 16 B | 16 B | 0.04 B | for ever |
| **All** | **125 B, of which 60 B for ever** | **183 B, of which 118 B for ever** | **1.6 to 1.7 B** | |

A shard with fewer than about 20 million keys has up to 3.5 B of filters for each. A [sealed key](../docs/internals/storage.md#keys) takes 3 to 4 B more of disk, and almost no memory.

## Tables and merges in 0.6.0

| table | how a missing key is answered | block | merged |
|---|---|---|---|
| Claims | A Bloom filter of 26 bits a key, or in large runs a ribbon filter of 16 or 9 bits; or the summary | 8 or 16 KB | 8 or 16 at a time, and each finished time bucket into one, until sealed |
| Results | Keys start with the claim's time, so by each run's range | 16 KB | 16 at a time, until 32 MB |
| Accounts and the small tables | A resident table knows. Otherwise by filters of 12 bits | 1 or 4 KB | 4 at a time, and all once the newer runs outweigh the oldest |
| Payment states | By range, and filters of 10 bits on small runs | 2 or 8 KB | 8 at a time, until 1 GB |
| Statement marks | They are read by range | 8 KB | 8 at a time, until 1 GB |
| Uses of keys | By the summary | 8 KB | 8 at a time, until 1 GB or until sealed |
| Journal | It has 64 records to a row, with no gaps | 24 KB, compressed | Into [segments](../docs/internals/storage.md#the-journal) |

A store's merges take turns, the shortest first. One that is alone rests for most of the time, unless new rows arrive an eighth
as fast as it writes. A restart abandons them, and they begin again.
