# A snapshot's totals

**Problem.** The totals were running sums that each posting updates, and a replica halts unless they are zero. So they could never
be anything else: with a stored balance raised by 5000, the listing summed to 5000 and the snapshot said 0.

| Option | Why not |
|---|---|
| Sum the listing for each snapshot | 60 million rows within one request |
| Sum each shard as of the snapshot's time, in the background | Every account that has changed since costs a walk through its history |
| Use what the audit's scrub finds | It runs once an hour, even on a small ledger |
| **Count the rows in pages, and add later postings to the part already counted** | Chosen |

A pass ends with the exact sum at that moment, and since every transaction sums to zero, that is also the sum at any other. A snapshot
waits for a fresh pass on shards of up to 100,000 rows. Larger ones count a page of 2,000 each second.

**Not cured.** A large shard shows damage only after a whole pass, which is 14 minutes for 1.7 million rows by arithmetic, and a new
leader starts again. A home's copy of a retired sub-account's sums is not counted; the audit compares those.
