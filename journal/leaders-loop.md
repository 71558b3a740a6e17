# Stalls and work on a leader's loop

## Problem

Three shards have three leaders, and their loops limit both batches and the mix. [A trace](trials/stalls/trace.py) of the mix at 180,000 payments a second, on the 32-core benchmark machine,
showed each 77% busy. A replica's loop also stood still for 30 to 100 ms about once a second, as it first touched new memory. That made over half of the slow payments.

## What changed

**None of these was timed by itself, or against the code before it, on the benchmark machine.** One later trace there, with all three, no longer had the stalls for memory.

| change | why | by itself |
|---|---|---|
| A worker keeps touched chunks ready: a quarter of those in use, up to 128 MB of large ones and 64 MB of small | The stock was eight large chunks, which one new index can take, and a checkpoint replaces every memtable. Small chunks had no stock | Not measured |
| An archive in a directory syncs each 4 MB as it writes | Its one sync of a whole file held up the logs on the same disk | See below |
| The thread that brings a frame checks it, and finds its compared queries (`CheckedFrame`) | Neither needs the shard | Checking commands was about 2% of a leader's loop |

A script synced 64 KB of a file again and again, while another thread wrote 48 MB. These are the ranges of five turns on a shared disk.

| The large file is synced | Longest small sync, ms | The large file's time, ms |
|---|---|---|
| There is none | 1.6-5.6 | |
| Once | 18-22 | 35-41 |
| Each 4 MB (chosen) | 2.2-4.4 | 50-55 |
| Each 1 MB | 1.6-5.9 | 76-96 |

## What is left

**The work of applying a payment was not cut, so nothing here should raise the batched rate much, or the ratio to TigerBeetle.** These are percentages of the nodes' CPU, from one profile each on four busy cores. Batches ran
on three nodes with three shards, and the mix on one node with one shard at 45,000 a second.

| | Batches | The mix |
|---|---|---|
| Naming and prefetching rows | 5.4 | 2.7 |
| Finding and loading accounts | 7.9 | 2.6 |
| Storing them | 4.6 | 1.5 |
| Claims, results and uses of keys | 6.8 | 2.1 |
| Posting and the journal | 2.8 | 0.8 |
| Notices, mostly the twentieth that are refunds | | 3.0 |
| Reads | | 3.4 |
| Flushes and merges, off the loop | 16.7 | 6.5 |

By these profiles, each further cut is worth 2 or 3% of a loop: no index for the uses of keys, storing an account at its remembered address, a tighter test of filters, and prefetching for reads. None was built.

Filters are part of why the rate falls as the ledger grows. In [a replay](trials/replay/Replay.java) of one shard in three, they took 1.8% of all time over 11 million payments, 2.5% over 15 and 4.1% over 23.

## What did not help

Each pair of replays ran once, side by side. Two replays of the same build differed by 6%.

| | ns a payment, without | with |
|---|---|---|
| `Unsafe` in place of memory segments | 3,060 | 3,039 |
| Huge pages for filters and small chunks | 3,635 | 3,613 |

**Six shards were tried again, and three stay the default.** With the stalls gone, the mix's p99 at 200,000 a second was 69 to 86 ms with six, against 40 in a quiet run with three, and a payment cost a quarter more CPU.
The nodes with six ran ZGC, so that is no clean comparison, but it agrees with [the earlier one](few-logs.md#three-shards-again).

## Wrong guesses

- I expected filters to be slow for lack of huge pages, and the segments' checks to cost a tenth.
- I first profiled the mix on three cold nodes with four cores between them. They never caught up, so the profile showed only overload.
