# Cheaper account rows

## The problem

In a replay of one leader, loading, storing and auditing accounts took about 40% of the time of a batched payment. A posting hashed its
account's id seven times and copied its row seven times, to change 24 bytes. The audit was handed both rows of every write, and looked each up again.

## The options

A prototype kept short rows in cells of 128 bytes, by ordinal, and posted to them by a second, shorter statement of a payment's rules. It cut the replay
from 7.1 to 4.3 µs on a busy Xeon, and from 3.7 to 2.2 on the EPYC that all other figures here come from. A file of cells gave at most 0.2 µs of that.
It had no recovery, views, full rows, running totals or sums of rows, and its digest differed from 0.7.0's.

| Option | Outcome |
|---|---|
| Cells by ordinal, with their own file and posting code | Not built. It states the rules twice, and needs a migration and a second path for 0.7.0's digest. |
| **The resident memtable's entries serve as the cells** | Chosen. They already change in place, with an undo log for views. No file, digest or rule changes, and a table that does not fit works as before. |
| The audit takes its old rows from the store's undo log | Not built. It would hold a view through each round, and needs a second way for tables that are not resident. |
| **A row's last position says whether it has been noted in this round** | Chosen. It works on any store, and keeps no set but for changes without an entry. |

A look-up returns the row's **place**, and the write goes there if the key at that place is still the same. The view and the notes are now taken in one task of the loop,
so the audit reads each account's new row from the view, by its key. That one read replaces the noted new row and the read-back.
The price is that the audit sees an account only at the ends of a round. An overdraft that came and went within it is left to the shard's own invariant.

## What each change gave

These are ns for a batched payment, for a million customers, in two side-by-side runs of four million on a busy machine. Each row includes those above it.
The journal's chain, the shard's digest and every account's row were the same in all.

| Change | Applying | The audit | All |
|---|---|---|---|
| None | 1,564 / 1,630 | 779 / 866 | 3,459 / 3,632 |
| Places, and one note for each account and round | 1,439 / 1,497 | 434 / 456 | 2,984 / 3,134 |
| A short row takes its entries where it is, without being encoded and compared | 1,385 / 1,386 | 436 / 448 | 2,907 / 3,078 |
| Rows of up to 64 bytes are copied by words, not by `MemorySegment.copy` | 1,317 / 1,346 | 432 / 448 | 2,867 / 2,914 |

Places alone took applying from 1,521 to 1,457, in one pair. **So this has about 18% where the prototype had 40%.** Most of the rest is in applying, which took the prototype
878 ns beside our 1,573. It skips the legs and their checks, the book of loaded accounts and the hashes of whole rows.

Three real nodes shared 32 cores with the load. Each run was flat out for 12 s, before and after in turn, at commit e8a8f9f1.

| | Before | After |
|---|---|---|
| Batched payments, thousands a second | 453 / 473 / 480 | 466 / 538 / 518 |
| Their CPU, µs on all nodes | 36.1 / 31.9 / 31.4 | 31.1 / 28.5 / 29.6 |
| The mix through the client, thousands a second | 173 / 195 / 178 | 164 / 200 / 163 |
| Its CPU | 98 / 93 / 102 | 100 / 92 / 102 |

Only the batches' CPU lies outside the earlier range in every run. **The mix shows no gain.** In a profile of one real node, accounts were 8% of the thread that runs the shard.

## Refunds and disputes

A first plain refund costs five payments. About half of that is in the store, for five rows and their cache misses, and the rest is spread over a dozen steps. A short path
would state the rules of refunds twice to save at most the other half, so it was not built. The general path lost the streams and sets that find nothing for a plain
payment instead. That took a refund from 8.6 to 7.5 µs, in one side-by-side pair. Disputes take the same path, and were not timed.

## Naming rows on another thread

This was not built. Naming is 14% of a shard's own work in that profile. Parsing and the accounts' keys, which another thread could do, are about a third of it.
The rest asks filters and memtables, whose answers hold only on the loop.

## What did not help

| Idea | Outcome |
|---|---|
| One check of bounds for an entry's first 128 bytes, and one read of its header | Under 2% of applying in six pairs, where the profile had promised 4%. |
| [Finding a row among the next named ones by its id alone](trials/account-rows/expected-rows.patch), with no slot, hash or second copy, and a cheaper hash for the book | Applying took 1,265-1,503 ns against 1,197-1,631 in six pairs, and about 6% less for each unit of naming. That is too little for a second way to look up a row. |
| The JVM's default limits for inlining, or no AVX-512 | No change, in one run each. |

Leaving out the write and the note altogether saved only 190 of 1,350 ns, which bounds any further work on that side.
