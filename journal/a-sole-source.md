# A sole source checks its rows

## The problem

A leader's answers are [confirmed by a replica of another origin](replica-digests.md). After a forced quorum there is none, and neither is there once both followers have copied the leader.
A wrong row then reached callers. Worse, the copies matched their source in the next comparison, counted in their own right from then on, and confirmed that row for good.

## Options

| Option | Outcome |
|---|---|
| The digests in the log | They are hashes of what was written, and say nothing of what the store still holds |
| Rebuild the rows from the archive | Its snapshots are a replica's own files, so they may have the fault, and a cluster need not have one. It stays the operator's remedy |
| A running hash of all live rows | It would cover every table. But each write would have to read the row that it replaces, and it could not say which row is wrong |
| Stop the shard on any finding | One wrong row would stop every account, and one false finding the ledger |
| Mend the row from the journal | A payment's state has parts that no record holds, and the audit would then share logic with the code that posts |
| **Run the audit's pass, and refuse only the frames that read a row which it names** | Chosen |

The pass samples nothing. While it has found anything, each frame is rehearsed on a copy of the shard before it is logged or answered, as on a damaged replica. A scan that passes the place of a missing row is refused too.
Nothing is stored: a new leader or a restarted one checks again. A copy that has only matched the others stays a copy until its own pass is clean.

## What is left

- **A row that goes wrong after the pass.** The journal still tells, but only when it is read from that row's first record on, which no answer can wait for. The scrub finds it, and its finding starts the pass again.
- **A shard that is too large for the wait** serves while the pass runs. Otherwise a sound survivor would be down for hours, and every rolling upgrade would stop for as long.
- **Keys.** A lost claim could be told from the records of all shards, as `verify` does. That needs every shard and 42 bytes of scratch disk for each key, and was not built into the pass. So this is a price, and not an impossibility.
- **Credit limits, facts and the bodies of keys** are in no record, so nothing is left to compare them with.
- **Writes that were logged before the leader knew that it was alone** have been applied. A survivor knows before its first.

## Cost

Nothing while a second source answers. A real survivor with 4.3 million payments took 15 s over its pass, in one run on a machine with twice as much work as cores. Every seed of the simulation demands that the pass finds nothing.
