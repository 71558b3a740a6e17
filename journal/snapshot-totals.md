# A snapshot's totals

**Problem.** The totals were running sums that each posting updates, and a replica halts unless they are zero. So they could never
be anything else: with a stored balance raised by 5000, the listing summed to 5000 and the snapshot said 0.

| Option | Why not |
|---|---|
| Sum the listing for each snapshot | 60 million rows within one request |
| Sum each shard as of the snapshot's time, in the background | Every account that has changed since costs a walk through its history |
| Use what the audit's scrub finds | It runs once an hour, even on a small ledger |
| Count the rows in pages on the loop, and add later postings to the part already counted | Built first. Each page took a quorum round and the loop's time |
| **Count a view of the rows on a worker, in the order in which they lie in memory** | Chosen |

A pass gives the exact sum at one moment, and since every transaction sums to zero, that is also the sum at any other.

**Our first version guessed.** A snapshot waited for a fresh pass only on shards of up to 100,000 rows. Larger ones counted 2,000 rows a second
in the background and gave their last result, and before they had one, as after every election, they gave 0. For 15 million rows that is two hours by arithmetic.

Now every snapshot waits for a pass. Nothing is counted while nobody asks. A pass can outlast its request, and
a retry has a later time, so it would never succeed. A pass that took over two seconds therefore serves the snapshots of the next 30.

**Not cured.** A home's copy of a retired sub-account's sums is not counted; the audit compares those.
