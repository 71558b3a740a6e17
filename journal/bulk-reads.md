# Bulk reads, `verify` and the other calls

The goals were that one reader of the feed outruns the peak of about 52,000 records a second, and that listings, exports and backups are five times as fast as
0.5.0's 53,000 balances a second, while adding at most 20% to the payments' p99.

Everything here ran on four cores of a 32-core machine whose load average was 40 to 57, and builds at low priority shared those cores. So times are slow and
vary widely, and CPU time is the better guide. Unless it says otherwise, the cluster had three shards on three one-core nodes, 1.1 million accounts and 2.6
million payments, and the reader had the fourth core. "Before" is 508f0109, not 0.5.0.

## What the profiles showed

**The feed.** Payments alone were read at 118,000 records a second, but the mix at 14,000-22,000, with 64-78 µs of the nodes' CPU for each. A success is stored
without its payment's id, so each one decompressed its payment's block of the journal, and then its own again, on two replicas. `FeedRecords` reads the page first,
and then the payments in order. That gave 75,000-76,000 a second at 14-15 µs, of which a third was the compiler, since the nodes had just started. The benchmark's
notifications all come a second late. Where their delays differ by minutes, each success will still cost a block. A cache of blocks was considered and not
built, since it would need the whole span of the delays on the heap.

**Balances.** A scan of a view went through all of a memtable's changed keys for each page, and put each row through a sorted map. The row was then decoded,
encoded and decoded again. Now a view keeps the sorted keys, and rows are decoded once. The client binds a page's rows without first making a tree of them. Together
these took a listing from 210,000 rows a second at 6.8 µs after 15 s, to 224,000 at 10 µs after 15 s on nodes that had just started, and 328,000 at 4.9 µs
after 45 s. These are single runs with unequal warming, so they show no gain by themselves. The profile is now flat: the scan is 8%, and writes to sockets are 8%.
A leaner query would need a second path for cluster version 5, and was not built. The client and `export` now read eight partitions, where an export from one shard read one.

**Short pages.** Beside payments, pages were cut to 100 balances or 200 records, to spare the loop. But a page costs two or three round trips and a copy of the
shard whatever its size, so this made readers slow and each row dear. Pages are now whole, and only the pace in bytes is left. That of balances went from 1.5 to 2.5 MB
a second for each loop.

**`verify`.** We expected the keys to be the cost. In fact 67% went on past balances, for which every entry was read from its own compressed block.
`RunningBalances` now proves them during the one pass through the journal, and leaves the old walk only what it cannot prove. It takes 32-64 bytes of heap for each account
that has a mark, up to an eighth of the heap in all. After that, 27% went on seeking each key from its block's first row, so a cursor now goes on from where it is.
Claims arrived in the order of their hashes, which beyond the page cache would cost a read of the disk for each. They are now piled by time first, for 26 more
bytes of scratch disk each. That was not measured on a store larger than memory.

## Before and after

The two versions alternated on the same data, which grew by about 200,000 payments in each run. Each run started the nodes, and ran `verify`. It then offered the
mix at 5,000 a second through the client, and read for 6 s at a time with a plain HTTP reader that shared the generator's core. The Java reader of
`tools/drills/bulk-reads.sh` got only a third of that core and read 6,000 records a second whatever the nodes did, which we first took for the nodes' limit. That
drill needs a core for its reader. Each p99 is the median of five seconds' p99, in ms.

| Three runs each | Before | After |
|---|---|---|
| `verify` of 2.6 to 3.7 million keys, in seconds | 118, 132, 146 | 53, 56, 58 |
| Its seconds of the nodes' CPU | 232, 261, 292 | 93, 99, 105 |
| One reader of one partition of the feed, records a second | 14,700, 15,300, 15,200 | 31,300, 33,000, 37,200 |
| Balances a second, in eight partitions | 22,500, 23,700, 25,100 | 63,800, 65,000, 68,900 |
| p99 with no reader | 34, 28, 32 | 45, 47, 29 |
| p99 beside the feed, next | 33, 31, 35 | 45, 47, 35 |
| p99 with no reader, next | 28, 28, 25 | 40, 29, 28 |
| p99 beside the balances, last | 43, 38, 36 | 38, 37, 28 |

The first p99s are higher in two of the later version's runs. Its nodes had been up for half as long, which may be why, but that was not shown.
Against the period before, the balances added -6%, 26% and -1%, so the goal of 20% is not shown either. Beside payments, three such nodes miss the goal for
balances fourfold, and the pace alone would need nine loops. A partition of the feed is read at about twice its third of the peak, but the load was only a fifth of the
peak, and a single shard's 52,000 was reached only with no load. Backups were not changed: they ran at 108 MB a second with no load, and 7-10 beside it, with a starved
reader. At about 60,000 keys a second on three cores, `verify` would still take over four hours for a billion.

## Accounts that are paid during a listing

Beside payments, most of a page's query went on the few accounts that had been paid since the listing's time. Each cost a seek in every run of the marks, and an old block of the journal, only to learn that the entry there
was early enough. Every page also had each shard search its journal for that time again, for the trace.

A shard now remembers where the times of its last 16 listings fall (`Boundaries`). So a walk stops by position, and an account with few later entries needs no mark. Times that have left the nodes do not use it, since replicas
must ask the archive for the same records. That halved the nodes' CPU for a row, so the pace of balances went from 2.5 to 5 MB a second for each loop.

One node with three shards and 600,000 customers took the mix at 12,000 a second. It shared four cores with the generator and `BulkReads.java`. The versions alternated, and each figure is from a run's last 12 s of listing, or
for the p99 its last 24. The later build also had other changes.

| Three runs each | Before | After |
|---|---|---|
| Balances a second | 115,000 / 101,000 / 164,000 | 152,000 / 160,000 / 183,000 |
| Queries, as a share of the node's CPU | 21% / 20% / 22% | 12% / 12% / 14% |
| The median second's p99 with no reader, ms | 18 / 22 / 20 | 19 / 17 / 15 |
| Beside the listing | 41 / 41 / 40 | 33 / 33 / 42 |

Each pair is faster, but the machine grew quieter and **the ranges of the rate overlap, so only the lower cost is shown. Both goals are still missed.** At the old pace, one run with the boundaries listed 112,000 against 95,000.
This was not run on one-core nodes, with replicas, or at the peak. What is left of a page is the scan, the coding of whole homes, JSON, and a copy of the shard.

## Every other call

`tools/drills/other-calls.sh` gave the first column, on one shard with 100,000 customers and 300,000 payments. The second is the three-shard cluster above, at
1.3 million accounts and 3.9 million payments. Each figure is a median in ms, except that the second column's commands ran once.
Its HTTP figures are from before these changes, at 2 million payments.

| Interface | Call | Usual size | Ten times that |
|---|---|---|---|
| HTTP | snapshot | 31.3 | 53.9 |
| HTTP | card payment | 6.1 | not run |
| HTTP | payments by reference | 6.9 | not run |
| HTTP | transactions by reference | 6.3 | not run |
| HTTP | first answer of a key | 2.2 | not run |
| HTTP | open account | 3.2 | 2.5 |
| HTTP | payment | 3.6 | 3.6 |
| HTTP | retry | 3.9 | 3.2 |
| HTTP | payment by id | 1.2 | 1.0 |
| HTTP | payment by key | 1.6 | 1.4 |
| HTTP | refund | 5.9 | 9.7 |
| HTTP | timeline | 4.9 | 3.1 |
| HTTP | top-up | 4.1 | 3.9 |
| HTTP | hold | 4.7 | 3.4 |
| HTTP | capture | 4 | 3.9 |
| HTTP | merchant balance | 1.6 | 1.2 |
| HTTP | payout of the whole balance | 4.5 | 9.4 |
| HTTP | customer balance | 1 | 0.9 |
| HTTP | past merchant balance | 3.7 | 5.0 |
| HTTP | customer statement | 8.4 | 7.8 |
| HTTP | merchant statement, 1,000 rows | 17.9 | 21.5 |
| HTTP | the same, newest first | 17.1 | not run |
| HTTP | merchant statement from a time | 11.4 | 17.4 |
| HTTP | merchant payments, 1,000 rows | 27.9 | 28.4 |
| HTTP | balances, 1,000 rows | 10.9 | 12.5 |
| HTTP | feed, 1,000 rows | 9.1 | 5.6 |
| HTTP | trial balance | 17.2 | not run |
| client | open account | 4.0 | not run |
| client | payment | 2.7 | not run |
| client | notification | 3.0 | not run |
| client | refund | 3.8 | not run |
| client | top-up | 3.0 | not run |
| client | reversal | 3.0 | not run |
| client | transaction | 2.9 | not run |
| client | hold | 2.7 | not run |
| client | capture | 2.9 | not run |
| client | payment by id | 1.5 | not run |
| client | payment by key | 1.3 | not run |
| client | timeline | 4.7 | not run |
| client | card payment | 3.8 | not run |
| client | its charge | 4.0 | not run |
| client | payments by reference | 6.4 | not run |
| client | payments by charge | 6.0 | not run |
| client | first answer of a key | 1.6 | not run |
| client | payout of what is available | 3.3 | not run |
| client | trial balance | 9.8 | not run |
| client | snapshot | 26.3 | not run |
| client | customer balance | 1.2 | not run |
| client | merchant balance | 0.9 | not run |
| client | past merchant balance | 1.4 | not run |
| client | merchant statement, 1,000 rows | 15.6 | not run |
| client | merchant payments, 1,000 rows | 22.2 | not run |
| client | balances, 1,000 rows | 17.2 | not run |
| client | feed, 1,000 rows | 24.5 | not run |
| client | open exceptions | 8.4 | not run |
| client | all of a merchant's payments | 489.6 | not run |
| client | all balances | 697.4 | not run |
| command | export balances | 4005 | 8822 |
| command | --version | 451 | not run |
| command | status | 998 | 799 |
| command | account create | 1397 | not run |
| command | pay | 1228 | not run |
| command | show | 993 | not run |
| command | snapshot | 957 | 1531 |
| command | statement, 1,000 rows | 1845 | not run |
| command | statement, all rows | 3920 | not run |
| command | statement, all rows as CSV | 3046 | 9970 |
| command | trial-balance | 895 | 725 |
| command | payments by reference | 1216 | 703 |
| command | payments, all rows | 3537 | not run |
| command | export entries | 15041 | 50224 |
| command | export balances as a workbook | 3759 | not run |
| command | account import | 7438 | not run |
| command | verify | 10094 | 57700 |
| command | backup | 5493 | 6264 |
