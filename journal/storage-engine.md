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

The third option is to sort in Java and ingest SST files into RocksDB. It needs the same memtables and sorting as our engine, so it
could replace only the writing, merging and reading of runs. A probe of those, outside this repository: 3 million claims in twelve
files, with 26-bit filters and no compression, three runs on a busy machine.

| for each claim | RocksDB 8.8, ingesting | ours, from a profile |
|---|---|---|
| Writing it, sorted, to a file with its filter | 0.24-0.26 µs | about 0.15 µs |
| Finding that a new key is absent | 0.9-1.1 µs | about 0.2 µs |

Writing is close. But each payment looks for two absent keys, and our whole store takes 1.6-1.9 µs a payment to write, flush and
merge all of its rows. Ingestion has nothing left to win, and was not built further.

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
rose from 1.0 to 1.7 ms. Huge pages for the filters saved a third of that, so the launcher sets glibc's variable for them.
Eight buckets cut the filters to 17 or fewer, and keep expired keys for up to four days instead of one. (The month below was loaded
with daily buckets, and the engine then merged them.) A filter that summarises several buckets would give both, and is not built.

**Sorting a memtable when a scan first needs it seemed cheap, being incremental.** But the sweep for idle sub-accounts scans
every second, and cost each leader about 7 ms of each second in one piece. A scan now picks a window of keys from an array of
prefixes, and sorts only that.

**Keeping the last flushed memtable seemed enough of a row cache.** With a million customers on six shards, account reads from
files were 13% of server CPU. The cache is now rebuilt from the flush and the cache before, in the background. One pair of runs
on a busy machine: 115,000 to 129,000 payments/s with 170,000 accounts, and 102,000 to 122,000 with 330,000.

## Merging beside payments

With a month loaded, new payments took 17% more CPU than on an empty ledger in one window and three times as much in another. The
bad windows each held a merge of the payment states, over 100 million rows, whose thread took half of the node's only core.

| option | outcome |
|---|---|
| Stop merging states at 64 MB | Late refunds widen every run's range, so an old payment's look-up would read hundreds of files. Not built. |
| A fixed share of the core | Falls behind at some rate of writes, whatever the share. Not built. |
| **Rest, unless new rows would outrun the merge** | In that merge's window, merging fell from 9.0 to 2.0 µs a payment (one profile each). |

A resting merge lasts minutes, so newer runs are merged beside it. The price is more runs meanwhile, at about 0.04 µs a filter for
each new key. We first let a merge write only two rows for each new one. A saturated shard then kept about 30 runs of claims, and
its median batch took 1.8 ms against 1.0-1.3; it is now eight. The journal's runs never overlap, so their blocks are now copied and not compressed again.

Pacing does not lower the average. Flat out, a month's ledger still takes 26-60% more CPU
than an empty one. Merging states ten at a time would rewrite less, but left too many runs. Not tried: one filter over several
buckets, and keeping a merge's progress over a restart.

**The first comparisons were of cores, not ledgers.** One pair differed by 93% with almost the same profile, since one core's
neighbour was busy. The two ledgers now share one core and run at the same time.

**We sized nodes for 195 million keys and found 1,200 were needed**, because keys last up to 36 days and not 30. Nothing had to
change: under a real cap the same node held 280 million.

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
were reasoned, not measured. (The simulated disk later needed channels, so each reader now takes one for itself. That change, and the
filters that replaced those above, are in [the store on the loop](store-on-the-loop.md).)

## A month of payments

These figures are from before keys could be [sealed](sealed-keys.md), with every filter in memory.

One real shard with 180,000 customers was given 400 million payments over 30 days of ledger time, with every reply checked. Each was claimed and made in one step,
and only the later ones below were notified. It held 31 GB, and 581 MB of filters and indexes. There was no HTTP or replicated log,
so storage weighs far more here than in a node, and cold reads were made on the shard's thread.

It ran on one core with a heap of 512 MB. The machine, a 32-core AMD EPYC with one disk, was busy with other work. **Memory was not capped.** Starts and retries began with
none of the store's files in the page cache, and ended with 0.8 GB in the process and 0.7 GB in the page cache. While paying, the process took 1.1 GB and the page cache 2.9 GB.

| | goal | measured |
|---|---|---|
| Memory for a key | 1.5 B | 1.45 B, with the journal's index. A bucket's merge briefly needs more. |
| New payments, against a young ledger that shared the core at the same time | within 20% | **Missed.** CPU: 8.3, 10.1, 10.7 µs against 4.4, 4.2, 4.0. The rest went to 22 to 30 filters, a merge and the false reads. |
| A retry of the oldest keys, 2,000 at random | under 10 ms | p50 under 1 ms, p99 8.7 to 9.8 ms, **worst 19 ms**, in three runs |
| From the process's start to its first answer, with no log to replay | 5 s | 3.9, 3.9 and **7.6 s** |
| Expiry, while paying | no stall | One run freed 6 GB. Its p99 for a batch of 250 was 12 ms against 8 ms before, and its **worst 66 ms** against 21 ms. |

With a million customers, the store alone takes 1.9 to 2.6 µs of CPU for a payment, background work included. `CostTrial` measures that.

To repeat it, with about 40 GB of disk:

```sh
./mvnw -q -Dquick -DskipTests package
trial() {
  GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.mmap_threshold=2097152 taskset -c 0 java --enable-native-access=ALL-UNNAMED \
    -Xms512m -Xmx512m -Xmn85m -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages $OPTIONS \
    -cp 'storage/target/test-classes:tools/target/lib/*' org.payledger.storage.trial.RetentionTrial "$@"
}
trial month 180000 create load=400000000 rest=60
trial month 180000 first retry
trial empty 180000 create pay=1000000 pay=1000000 & trial month 180000 pay=1000000 pay=1000000; wait
trial month 180000 pay=1000000 pay=1000000 pay=2000000=14
OPTIONS=-Drealistic=true trial sizes 180000 create pay=4000000 rest=8
```

The load took half an hour, with six cores and a heap of 1 GB. `retry` needs a load of at least 6.5 million. `pay=N=14` spreads its payments over 14 days, so that keys expire.
