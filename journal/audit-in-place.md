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
