# A cheaper audit

## Problem

The audit took 2-11% of a one-core node at 35,000 payments a second, at the loop's priority, and the goal is four times that
rate. It decoded each record into a dozen objects, and each account's row into as many, twice for each interval.

## Options

| option | outcome |
|---|---|
| **Read records and rows where they lie** | A payment allocates nothing in the audit. Only a finding decodes its transaction |
| **Keep the notes of replaced rows in one reused array** | They used to live for a second, which is long enough to be copied by several collections |
| Let the shard sum its own changes | Not built. The audit would share the code that it checks |
| Fetch the earlier rows from the earlier view | Not built. It doubles the look-ups, which are the leader's main cost |
| **Low priority** | A loop that fills its core leaves the audit about a tenth of it |

The cost is that the audit now knows the layouts of a record and of an account's row. Its tests run on real shards' stores, so a
change to either makes them fail.

On three one-core nodes with three shards and 200,000 customers, the audit's own metric gave 0.90 µs for a record on a replica
before, in one run at 20,000 payments/s. Afterwards it gave 0.37-0.71 µs in eight runs flat out, at 59,000-103,000/s, with a lag of
0.8-1.6 s at their ends. All include the time before the code was compiled, on a busy machine. The rates differ, and a higher one
shares more look-ups, so this overstates the gain. The aim of 0.3 µs was missed.

## The replicated log

Damage to a log used to show only at a restart, which is when other replicas may be away too. The scrub and `verify` now have
the replica read its segments and its checkpoint's manifest back. A replica with peers is then rebuilt. A lone one only reports
it, since halting would turn damage that the next checkpoints may discard into an outage.

## Stopping a replica that differs

A replica whose rows differed was reported and went on serving. The first idea was to stop it at the first row on which it was outvoted.
But if two replicas are wrong in different places, the first is then rebuilt from the second, and the two outvote the only right one.
`VerifyTest` already had such a cluster: a forged journal on one node and a forged balance on another. So the decision waits for the end of
the comparison, and needs a majority that agrees on every row and on the journal, and has been scrubbed without findings. The price is that a
wrong replica serves until then. The ordinary halt would not do either: a replica that was not excused replayed its own files and served again.

## No look-ups at all

The leader still kept a hash set of the accounts of each two seconds, and looked each up in a view that it held for as long. Its first interval also never
added up, since the notes began after the view, so it fell back to decoding everything.

| option | outcome |
|---|---|
| **Note each row with the one that replaces it, and stream both** | Chosen. Nothing is kept for an account, the notes' buffer is handed over and not copied, and no view outlives a round |
| Check a changing sample of the slots in the old way | Not built. A posting that went wrong once would wait for the scrub |
| Check on the loop, while the bytes are in its cache | Not built. The audit would no longer give way to payments |

At first a row was checked only as it was given to the store, and about a hundred a second were read back. [Digests](replica-digests.md) and the scrub were to cover the rest.
That read-back first raised a false alarm, for an account that was opened after the round's view with no record between.

On three one-core nodes flat out, alternating three times, a record cost 0.38-0.47 µs on each node before (9536c42) and 0.24-0.31 µs after (d84a73b), by the
audit's own metric. The [shorter records](short-forms.md) and a new store came in between too, so this is not one change's gain.

### Reading every row back after all

A review found that the sample had weakened the audit. With 2,000 other accounts in the round, a balance that changed in the store after its posting was not found,
whether or not it was posted to again. The test for that had passed only because its round was quiet. The digests hash what is given to the store, so they show
a lost write only when the row is next used, and never if the fault is in the store's code and every replica shares it. That left the scrub, which takes hours on a large shard.

Every noted row is now looked up, 64 at a time. Only the accounts whose row in the view differs are remembered, and their next note must have replaced that row.

It has a price. Two single-node clusters ran side by side on an overloaded 32-core machine, each with 15,000 batched payments a second from a million customers. These are
three windows of 15 s in one run of each, by the audit's own metric. The one-core machines were not measured.

| µs a record, on the leader | with the sample | reading all back |
|---|---|---|
| A look-up for every note | 0.68-0.74 | 1.42-1.53 |
| A look-up for an account's first and last note only (chosen) | 0.58-0.73 | 1.14-1.35 |

[Cheaper account rows](account-rows.md) later replaced this with one note and one look-up for each account and round.

## Before the rebuild

`tools/drills/audit.sh`, at 3a7d83d, ran the standard mix at 25,000 payments a second on three nodes with six shards, on a quiet 32-core machine, once at each size.

| | 1 million accounts | 60 million | goal |
|---|---|---|---|
| Longest lag | 2.3 s | 2.5 s | 10 s |
| Audit and scrub, as a share of the nodes' CPU | 1.4-1.6% | 2.4-2.9% | 10% |
| A snapshot's totals: median, slowest of 30 | 8-12 ms, 60 ms | 8-11 ms, 45 ms | 1 s |
| `verify`, under that load | 6.4 s for 3.8 million records | 40.7 s for 64 million | 10 minutes |
| Payments' p99 in the median second: before, during `verify` | 31, 60 ms | 20, 34 ms | |
| Audit CPU for each payment, on all replicas | 7.5-8.6 µs | 12.0-14.7 µs | The same |

The last row's goal was missed. At 35bd799, on a busy machine at 10,000 payments/s, the audit cost 6.1-7.9 µs a payment at
1 million accounts and 5.3-6.1 µs at 30 million.
