# Applying a payment in place

## Problem

On three one-core machines the collector took 12-20% of each core. A replica allocated 3.2 KB for each payment: the command was
decoded twice into records, each account became a dozen objects, and the legs, the entries, the transaction and the reply were each
a list of their own. The shard's thread also read the disk whenever a row was not in memory. The aim was 1 µs and no allocation for a
payment on a replica, apart from the store, with the stored bytes and every rule as they were.

## How it was measured

`ShardBenchmark` drives one leader with frames of 1,000 calls, for 200,000 uniform customers and 40,000 merchants by Zipf's law. It
counts the check before logging, naming the rows, applying and the replies. Its `ThinStore` is one hash table of 64 MB, so its cache
misses are in the figures: a quarter to a third of the profile. "The real store" is the storage engine in its place.

The machine, a 32-core EPYC, had a load of 12 to 53, and one build's time varied from 1.4 to 2.7 µs within minutes. So builds were
compared in one JVM, under their own class loaders, taking turns every five frames. Each figure is the median of 60 to 100 turns, and
only figures in one row can be compared.

## Result

Three such runs with the thin store, at a load near 50:

| a call | before | after |
|---|---|---|
| Claim and payment in one step | 3.2-3.7 µs, 3.0-3.2 KB | 2.1-2.7 µs, 51 B |
| Claim alone | 166-202 ns, 420-520 B | 139-153 ns, 35 B |
| Second step | 3.0-3.5 µs, 2.7-2.9 KB | 2.1-2.7 µs, 51 B |
| Success notice | 650-780 ns, 1.2-1.3 KB | 390-450 ns, 690 B |
| Balance read | 790-870 ns, 690-730 B | 820-1,010 ns, 390-670 B |

**The aim of 1 µs is not shown.** The best single run, on a quieter machine, was 1.4 µs with the thin store. Allocation fell sixtyfold,
but time only by a quarter to a third. What is left of the allocation is the reply. A balance read became slower, since it now asks
whether each row is in memory before reading it.

With 15 million customers, the real store and a heap of 2 GiB, the heap held 530 MB and was never fully collected, and a payment took
13 µs (one run, with the store's reads of its files done in line). An entry of one call costs about 1.4 µs and 800 B more than its call.

## What was done

| change | what it gained by itself |
|---|---|
| Keyed commands read where they lie, flat accounts from a pool, one `Posting`, records written straight into the buffer that is hashed, and a first answer of position and time (848fe27) | 2.9 to 2.2 µs with the thin store, and nearly all of the allocation. These were not measured apart |
| Asking for 64 accounts at a time, just before they are needed (69c4805) | 3.12 to 2.86 µs with the real store. The store then learned to do it for every table, after which it gained nothing (2.74 and 2.70) and was removed |
| A result in its claim's row, where both are made in one step (e120e57) | 2.78 to 2.42 µs with the real store, and a row less to flush. A second step on the key's own shard, which is rare, reads one row more |
| Confirming a payment from the head of its record (8212bd6) | 1,260 to 890 ns with the real store |
| Sums that change in place (8212bd6) | No time (2.65 and 2.74 µs). With less inlining, the version before allocated 958 B; this one allocates 51 B either way |
| Fetching only the cold rows (78713ae) | Fetching was 8% of three one-core nodes, since one false alarm from a filter sent a whole entry to a worker. Not measured afterwards |

## Not waiting for the disk

| option | outcome |
|---|---|
| Every command names its reads | Each rule's reads would be written twice, for forty commands. Done only for the common ones, in `ReadSet` |
| A copy of the shard rehearses every entry that has anything cold | Nearly every large entry has a false alarm, so most would be applied twice. Done only for the commands that `ReadSet` cannot follow |
| Apply until something is cold, and go on later | It would save the first pass, about 0.3 µs. But reads and checkpoints would see half an entry. Not built |
| For queries: try, and give up at the first cold row or scan | Chosen. A query changes nothing, so nothing needs naming |

In `PrefetchTest`, where nothing is in memory when an entry begins, 75 of 19,621 reads were not fetched first. They follow from a debt,
an account's expired holds or a key's parked notices, and still wait on the loop. Following a retried key to its first answer costs every
new key 30-50 ns. Without it, 20 of 29 simulated clusters read the disk on a loop at some time; with it and two fixes elsewhere, 3 of 30.

## Left as it was

- A success notice as one bit: a payment's timeline needs the notice's position, so the row stays.
- The commands' bytes. Dropping the fingerprint from a claim that carries its order would save 16 bytes, and cost each replica a SHA-256.
- Holding 96 or 2,048 accounts between saves, in place of 512: 2.83 and 3.11 µs against 2.86.

## Wrong guesses

- That the objects were the time. They were the collector's time; the shard's own was mostly waiting for accounts' memory.
- That one pass over a whole entry would leave its rows in the processor's cache. A thousand payments' rows did not stay.
- That the compiler would remove short-lived 128-bit records. It did, but only as long as it happened to inline them.
- That a first answer could be compared with a replay as before. It lacks the entries' links, which are now left out of an entry's equality.

## What came next

[The rest of the mix](short-forms.md) made notices and reads flat too, and fetches debts, holds and parked notices ahead.
