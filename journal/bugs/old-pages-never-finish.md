# `reconcile` and `export balances` failed over evicted history

**Found by** the independent tester, a model.

**How it showed.** On five crowded nodes, `reconcile` of 1,800 rows twice gave up after 37 to 39 s, with "shard 0 answers slowly, and has enough waiting". It exited with 3, which is also the verdict `undecided`.
`export balances` for an evicted time failed six times in a row, with 11,300 accounts.

**Cause.** We had guessed at the small volumes and at the 64 slices. The size of volumes hardly mattered, and the slices were one of three causes.

- `reconcile` read a page of 1,000 rows for each of 64 slices, and did that three times for a period. That is up to 192,000 rows, of a ledger that had 13,000.
- An old page took many round trips, and each carried all that had been brought so far. The seek for a time took one for each halving. Successes name payments before the page, and seals push its end beyond what was foreseen.
- A gateway sheds frames for a shard that lags. The refusal of any round trip threw the whole page away, and its retry kept the shard lagging.

A page of balances walked up to 32 records for each of 1,000 accounts. Each step decoded a whole block, and the time that a read spent in the queue counted as the archive's silence.

**Fix.** A slice is split only while it has eight pages left. The gateway follows a seek itself, and a shard foresees the whole page. Queries that bring history share frames.
A page of balances ends once about 1,000 records have come from the archive. `reconcile` exits with 5 when it could not read the ledger.
An archive that is no directory used to be listed as empty, so `status` said that it lacked its volumes. That is now a failure to read.

These are the frames to one shard, and the records that were read from the archive, with `limit=1000` among 3,000 payments.

| Page | One volume, before | After | 60 volumes, before | After |
|---|---|---|---|---|
| The feed, from a time | 22; 3,527 | 5; 1,513 | 26; 1,523 | 5; 1,547 |
| A merchant's payments | 1,016; 2,196 | 16; 2,194 | 1,016; 2,196 | 16; 2,194 |
| A search by reference | 10; 1,500 | 6; 1,500 | 12; 1,500 | 8; 1,500 |
| A timeline of 32 rows | 7; 43 | 5; 33 | 7; 43 | 5; 33 |
| A few balances | 17; 63 | 6; 58 | 12; 57 | 6; 52 |
| A statement | 9; 1,071 | The same | 9; 1,071 | The same |

**What is left.** An account's balance at an evicted time still takes about 16 reads of the archive, if it has had entries since. Exporting millions of them from a bucket will take hours.

**Tests.** `OldReadCostTest`, `FeedReaderTest`, and one test each in `ReconcileTest` and `ObjectStoreTest`.
