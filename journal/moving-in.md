# Moving in with history

**Outcome:** one process builds the ledger offline, by the shards' ordinary commands at their true dates, and the nodes start only at
the cut-over. The running ledger has no new mode, endpoint or kind of row.

## The problem

A model that tried the product as a new user would stayed on PostgreSQL, and its first reason was that old dates were refused. Old
statements were empty, a year's fees landed on one day, and Stripe's disputes found no payment.

## Options

| Option | Why not |
|---|---|
| Records drive a running cluster's time | Any call drags a slower shard past its records. The audit, the archive and the clock guards would need a second mode. |
| The tail is mirrored online | It needs both mechanisms, and misdates the tail. |
| Records get an effective date | Statements, trial balances, exports and the audit would need a second time axis. |

A model of two keys, two shards and three files had 235,541 states. No promise broke, and removing any of its 15 rules broke one.
`BadExportTest`, `ImportCrashTest`, `AwaitedImportTest` and `MovingInTest` hold its counterexamples. A prototype, with one router and
its indexes in memory, built 48,000 records a second on two cores. It could not resume, hand over or evict.

## What the prototype had left open

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Routing with an index on disk | Three steps for each batch: look up, apply, remember. Each shard keeps a share of the index. | One router would have 3 µs for a record's two or three look-ups. |
| The key of a refund, whose fingerprint holds its payment's new id | The key's shard waits for that one payment. It always waits for an earlier record, so there is no cycle. | A made-up fingerprint would refuse the retry that names the new id. |
| Whether every account was checked after its last entry | The sizes of an account's entries only add up, so one sum over the checks equals the journals' sum exactly then. | A set of unchecked accounts costs a write for each entry, and 60 million tombstones at the cut-over. |
| Settling | A check has all of an account's parts in hand, so it brings the rights home. Only true debtors are left for `finish`. | Settling all at the end would visit everyone who was ever paid on another shard. |
| A file that ends within one microsecond's records | After a resume, that run of the hash chain is hashed again from the journal. | Starting each file a microsecond later would change dates. |
| `finish` while the builder runs | It leaves a request in the work directory, and takes the builder's place only if there is none. | Opening the stores again would be most of the pause. |
| A `finish` that fails halfway | Just before the final note it commits that it has decided, and from then on never refuses. | A write that failed may still arrive, after a refusal had let the old system reopen. |
| Where the files wait | Among the cluster's own checkpoints, which then need not upload them again. | A folder of their own would leave the first hours with nothing to restore. |
| A node's disk from before the cut-over | It does not found a shard that the archive shows to have run, and catches up as an empty disk does. | Its files may have been pruned, and it may have voted. |
| The time of the final state | A microsecond after the last record | The builder's date would make a rerun differ, and one wrong clock would move ledger time for good. |

## Deciding last

`finish` used to decide first and then settle, upload and publish. A tester, a model, found four ways in which the old system then had to stay
closed while the new one stayed down: a damaged upload, a damaged work directory, an archive that was not mounted, and a dead node.

| Option | Result |
|---|---|
| A check for each: read the uploads back, look for the origin, and have each node write the time every few seconds | Not built. Reading back would put the whole ledger into the pause, and times need clocks that agree. A node with a full disk would still pass. |
| Let a shard start with a majority of its founders | Not built. A founder that is absent may have run the shard already, which is what the rule guards against. |
| **Offer the final states, and decide once every node says that it holds them** | Chosen. The nodes had to fetch and check those files anyway, so the pause gains only their answers, which come four times a second. |

An offer has a random number, so no old answer counts, and no clocks are compared. Each node must also be heard once after the last one has the files.
The contract's model needs no change: an offer is one more of the uploads that nodes copy ahead, and only the final note starts them.

## Wrong guesses

- **The store's upkeep goes by ledger time.** It queues a job for each minute, and picks the next by going through the queue. Two years
  made a million jobs for each shard, and picking took 92% of all samples. Four million records ran at 55,000 a second on four cores,
  and their checkpoint had not ended after three minutes. `PacedStore` tells the store the time once for each batch, and the same files
  then ran at 113,000 a second. Each figure is of one run.
- **A cap of five days on an era would have stopped eviction.** An era starts with a seal, and after a quiet week it would have held only
  that, and ended before no seal. The five days count from its second record.
- **Equal times do not keep their order across shards.** The plan had said that they do. A statement merges shards by time, so the
  guide says so. The model has no time, and needed no change.
- **The builder's clock may be behind the exporter's.** A tail's latest record would be "in the future", so 5 s are allowed.

## Figures

These are single runs on four cores of a shared machine, which the three nodes used too. The history is `OldLedger.java`'s, over two
years, on four shards. A record here is an account or a transaction, and the time includes a check of every balance.

| Accounts | Transactions | Heap | Records a second | Peak memory | From the old system's stop to the first transfer |
|---|---|---|---|---|---|
| 1.5 million | 2.5 million | 256 MB | The heap ran out | | |
| 1.5 million | 2.5 million | 512 MB | 124,000 | 1.2 GB | Not run |
| 3 million | 5 million | 1 GB | 147,000 | 2.1 GB | 9.3 s |

In a profile, the shards' threads took 68% of the samples, parsing 22%, and flushes and merges 6%.

A tenth of the full size, 6 million accounts and 10 million transactions, ran three times on 32 cores, with 12 shards and a heap of 8 GB.
**It missed the aim of 300,000 records a second.** The host was busy, and the cores waited 207 to 365 s for it in each run.

| Run | Records a second | Peak memory |
|---|---|---|
| 1 | 184,000 after 13 million records, where the time limit ended it | |
| 2 | 241,000 | 7.2 GB |
| 3 | 268,000 | 7.7 GB |

The limit of 105 s ended the other two runs after `finish` and before the first transfer, so the pause at this size is not known. The
full size has not been run, and no run was large enough to reach the bound on memory.

## Where the time goes

These are single runs of 2.4 million accounts and 4 million transactions, on four cores of an overloaded machine. With eight shards, a
profile gave the shards' steps 50% of the samples, parsing 16%, flushes and merges 10%, and the compilers and the collector most of the rest.

- **Every shard goes through every record of a batch, three times,** while the others write to those records. Those loops had about a
  tenth of all samples, and their cost grows with the number of shards. [A trial](trials/import-shares/README.md) removes them. Five of the six runs that were to
  compare it passed their limit of 75 s, so it has shown no gain.
- **Each step waits for its slowest shard.** With that trial and 12 shards, the slowest shard of each step used 27 s of processor time in
  all, and the mean shard 17.5 s. Applying took 14.8 s of the 27, remembering and tidying 5.4 s, looking up 4.2 s, and checking balances 2.4 s.
- **Nothing is applied during a checkpoint or a collection.** In that run, the two checkpoints took 5.4 s and the collector 6.2 s. No shard ever waited for a flush.
