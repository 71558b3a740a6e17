# Accounts that change in place

## The problem

On three one-core machines the store took about 40% of the CPU of a batched payment. An account's row was appended to a memtable, flushed, copied into a
cache and merged, again and again. Memtables lay on the heap, so the old generation grew, and its collections caused elections.
A view kept whatever memtables it had seen, with no bound, and a node once ran out of memory. Fifteen million accounts on a node did not fit the cache at all.

## What those machines charge

A loop in C, on three of them and on the 32-core machine:

| ns | one-core machines | 32-core machine |
|---|---|---|
| A miss that the next load depends on, within 2 to 128 MB | 156-314 | 124-199 |
| Independent misses in a tight loop, each | 10-35 | 12-19 |
| A line that was loaded a millisecond ago | **52-143** | 12-16 |
| The first touch of a 4 KB page | **11,000-19,000** | 216 |

So a row must be used right after it is loaded, loads must overlap, and fresh memory is dear. That includes the page cache: writing a new file costs 3 to 5 ns a byte.

## Options

| option | why not |
|---|---|
| Fixed rows by account number, saved in slices | Ids vary in length, listings go by id, and it needs a second file format, for backups, catch-up and 0.3.0's data too. It cannot exceed memory. |
| Pages that are copied when a view holds them | Payments touch accounts at random, so each would copy a page. |
| A table in partitions that are evicted one by one | It degrades more gently past memory, but needs an allocator of many sizes and a second level in every look-up. |
| One large array on the heap | Growing it means full collections of a gigabyte. |
| **A memtable that holds the whole table, with an undo log** | Chosen. The files do not change, so nothing migrates, and a table that does not fit works as before. |

A row's header holds the undo log's position at its last write. That one number says whether a view sees the row, where its old value is, and whether the next
checkpoint must write it. The index is an extendible hash table, so growing moves 32 KB at a time. Every table uses this memtable, and the row cache is gone.

**Views are taken back** when they hold too much. Waiting for them instead would let a slow audit stop payments.

**A replica loads its tables before it starts.** Loading in the background would bring a cold replica into elections, and it would serve slowly until done.
The price is paid when all replicas start together: 15 million accounts take 9.7 s on one core of the large machine (14.8 s before the index was filled 64 rows at a time; one run each).
[Large tables now load in the background](starting-and-returning.md#accounts-load-in-the-background).

## What each change gave

| change | measured |
|---|---|
| All of it, in `CostTrial` with a million customers; three pairs side by side on a busy machine | 3.45, 3.26, 3.36 µs before; 2.62, 2.39, 1.93 after. **The goal of 1 µs is missed.** |
| All of it, on three one-core machines flat out: the store's CPU for each unit that the rest of the loop took (one profile each) | 1.41 before and 0.70 after with a million customers; 1.04 and 0.69 with 200,000 |
| The same, as payments a second with a million customers, in the first minute of cold nodes; alternating | 55,000, 52,000, 54,000 before; 55,000, 47,000, 64,000 after. **That range covers no change.** Those runs were uneven, with a p99 of seconds on both sides, and we did not find why. |
| The collector there | 3.0% of the CPU before, and 1.4% after |
| Opening accounts on three one-core machines (one run each, on two sets of machines) | 69,000 a second up to a million before; 148,000 up to 12.6 million after |
| Merging large runs of claims 16 at a time, with larger memtables | Merges fell from 11.5% of a node to 1.0%, in a run's second minute. A longer run pays for them later, half as often. Filters stayed at 1.5%. |
| Remembering absent keys in the order of their reads, not in a hash table | That table's misses were 1.2% of a node. |
| No compression for a resident table's runs | Native code, nearly all compression, had been 15% of opening accounts. Not measured again. |
| Visiting every table once a second, not for each entry | Not measured. It is about a hundred cache lines an entry, by count. |

At b6fccfd, two minutes with the default settings gave 69,400 payments a second with 200,000 customers and 69,800 with a million, against TigerBeetle's 56,700 (one run each).
One machine was full while the others idled for a quarter of the time. Half an hour earlier the same three had reached 111,000 for 20 seconds.

What is left on those machines, of a node's Java: look-ups and writes on the loop 17%, flushes 12%, half of which is the kernel's fresh pages, and compressing the journal 4%.

**With 400 million keys a new payment costs twice what it does on an empty ledger**, where the goal was a fifth more. Of the profile, filters were 14%, one merge 14% and false reads 6%.
The earlier figure of 21-24% had a fifth of the keys, and an empty ledger that cost 7 µs, not 4.

## Wrong guesses

**That a direct buffer for each chunk would cost nothing.** The first version was slower than the old store in `CostTrial`: 4.5 µs against 3.4. Each access checked a
buffer, its segment and its arena, so a loop of loads kept few in flight, and took 65 to 100 ns a row. With plain addresses, and the addresses worked out before the loop, the
trial took 3.6 µs against 4.4 for the buffers, side by side. The old store still took 3.0 there, since that trial holds no view and its accounts fit one memtable.

**That plain addresses meant no bounds checks.** They had none at first. A chunk's size now lies beside its address, in the cache line that is loaded anyway, and each
access to an entry, a key list or the undo log is checked against it. The check cannot tell one entry from its neighbour in a chunk. In four side-by-side pairs on an overloaded
machine, `CostTrial` took 1.8-2.7 µs with the checks and 1.6-2.5 without, and each won twice. So a cost of under a tenth or so would not have shown.

**That storing accounts sooner would help.** Storing an account missed the caches again, 2.8% of a node. With 64 loaded accounts in place of 512 that fell to 1.0%, but the rate
was 92-96,000 a second against 102-111,000 (one run each, on machines that drift by as much). It was left at 512.

**That scans were cheap.** A scan sorts a window of keys up to the lowest in a sample. The sample always held the first changed key, often `funding:`, so the window never grew and the
scan sorted a million keys. It was 4% of opening accounts.

**That the rows read on the loop were ones that nobody had named.** Of five such seeds in a hundred, three came from a replica that remembered, across a restore, which entry it had fetched for.

## Not done

- Direct I/O would save the 5% that fresh pages of the page cache cost there, but not every file system has it.
- A table that has been given up comes back only at the next start.
- Followers could skip the claims' filters, 1.5% of a node, if the leader logged what it found. They would then no longer check it.
- A debit that must first release an expired hold still reads that hold's record on the loop.
