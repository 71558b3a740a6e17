# The storage engine

## The problem

The first version stored shards in RocksDB (75101ad; removed in 154fb35). A profile of the whole cluster under batched
payments put two thirds of server CPU on the shard threads, and four fifths of that in RocksDB's gets and puts.

## Options

One real shard, 180,000 customers; each payment is claimed, executed and notified. CPU of the whole process, the ledger
and the driver included. A quiet 32-core EPYC, four cores allowed, three alternating runs at b6f2377.

| | CPU per payment | batch of 250, p50 | disk per payment |
|---|---|---|---|
| RocksDB: a column family for each table, no WAL, LZ4, 12-bit filters | 49.4, 52.5, 55.4 µs | 10.3 to 11.2 ms | 147 B |
| Purpose-built | 7.7, 9.0, 9.6 µs | 1.2 to 1.3 ms | 107 B |

RocksDB was timed over 1 million payments and ours over 4 million, which favours RocksDB. It was not tuned further: no
write batches, no multi-gets, no row cache. It also had no expiry, because its TTL follows the wall clock and not the
ledger's.

The third option, sorting in Java and ingesting SST files, was not built here. An earlier trial gave 5.7 µs for its writes
alone. It needs the same memtables and background sorting as our engine, and still pays RocksDB's price for every read.

## What made the difference

- **Changing a key removed a filter.** Results were keyed by hash, like claims. A result is only ever looked up with its
  claim's time, so with that time first, a new payment's miss is answered by each file's range. That halved the memory.
- **The journal is a table of 64-record rows.** One file format serves everything, and an append touches no hash table.
- **One queue orders flushes, checkpoints and expiry.** Expiry beside it would let a checkpoint lack rows that the log's
  replay still needs, and a replica would then pay a key twice.

## Wrong guesses

**We guessed 2 µs from counting instructions, and the first run took over 7.** On these virtual machines a dependent cache
miss costs 180 to 490 ns, and one among independent loads 10 to 18 ns. Java has no prefetch instruction, so the shard now
decodes 32 commands at a time and the store loads their slots, rows and filter lines in tight loops. That halved the store's
samples on the shard's thread. The store now takes about 4.2 µs (1.9 on that thread, 2.3 behind it; a profile of 10 million
payments on a busy machine). **The goal of 2 µs is missed.** Most of what is left is compression, merging and the writes.

**Thirty daily buckets seemed free.** With a month loaded, probing 35 filters took 2 µs for each new key, and p50 for a batch
rose from 1.0 to 1.7 ms. Huge pages for the filters saved a third of that, but need a native call or an environment variable.
Eight buckets cut the filters to 17 or fewer, and keep expired keys for up to four days instead of one. (The month in docs/storage.md was loaded
with daily buckets, and the engine then merged them.) A filter that summarises several buckets would give both, and is not built.

**Sorting a memtable when a scan first needs it seemed cheap, being incremental.** But the sweep for idle sub-accounts scans
every second, and cost each leader about 7 ms of each second in one piece. A scan now picks a window of keys from an array of
prefixes, and sorts only that.

**Keeping the last flushed memtable seemed enough of a row cache.** With a million customers on six shards, account reads from
files were 13% of server CPU. The cache is now rebuilt from the flush and the cache before, in the background. One pair of runs
on a busy machine: 115,000 to 129,000 payments/s with 170,000 accounts, and 102,000 to 122,000 with 330,000.

## Compressing accounts

15 million accounts on one shard, all in the page cache; one run each on a busy machine.

| blocks | whole store | CPU per payment |
|---|---|---|
| 1 KB, plain | 1,421 MB | 12.7 µs |
| **1 KB, Zstandard** | 907 MB | 14.9 µs |
| 2 KB, Zstandard | 798 MB | 18.0 µs |

A node of 4 GiB has about 1.5 GB of page cache, and a miss there costs hundreds of microseconds on the shard's thread. So
runs of over 2 million rows are compressed, and small ledgers pay nothing. Reading a batch's missing blocks in parallel is the
next step.

## Reading files

No mapping: a page fault holds up the collector's safepoint, and so every thread. No `FileChannel`: one interrupted reader,
such as an audit that is stopping, closes it for the shard too. So a read is a seek and a read on a `RandomAccessFile`. Both
were reasoned, not measured.
