# Evicting old history

**Outcome:** a shard's records and their rows leave the nodes an era at a time. A shard never reads the archive. It says what it lacks, and the gateway brings that.

## The problem

Each payment took 60 to 118 B of every replica for ever. A prototype had put a replica at 5.4 TB after five years of 25,000 payments a second on 100 shards, and its copy at 22 hours.
It had also shown that [leaving the store's files in S3](archive.md#what-a-prototype-had-shown) lets one hung read stop unrelated payments.

## How it works

1. The leader logs `Freeze` for the records up to a seal. That lies behind the keys' horizon, the search for overdue payments and `--hot-days`.
   From then on a change to one of those transactions first copies it to the table `THAWED`, so the frozen rows stay alike on every replica.
2. `ThawWatched` copies the era's open holds and slow charges there too, since ticks read them.
3. The leader writes the volume, and audits the records on the way. Another replica reads it back, and compares it with its own rows and sums.
4. `Evict` lists the volume and raises the floor. Each store drops its files when it likes.

A read below the floor throws, on every replica alike, and the shard replies `Archived`. Commands read their subject before they change anything, which an always-on check enforces for the journal.
The gateway then logs a `Thaw` and sends the command again. A query is sent again with the records that it has asked for, and writes nothing.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who reads the archive for a query | The gateway | The plan had a copy of the shard read it on workers of its own. That holds a view while S3 hangs, needs a second path for writes, and loses the follower's confirmation |
| How a command knows that it needs the archive | The read throws | A check in each command would miss the next command that is added. One was added while this was built, and needed nothing |
| Rows that change while a volume is written | Thaw on the first write after the freeze | With one floor, open holds must be thawed in the entry that raises it, however many there are |
| The volume's format | Blocks of transactions with their rows, under a tree of digests | The store's runs have a file for each table, so a look-up would take three times the reads |
| Closing sums for the audit | 19 B for each slot, as the audit's own sketch | A row for each sub-account must go through the log. The price is that only `verify --history` names a wrong account, and that the weights are no longer new in each pass |
| Who writes the volume | The leader | The archivist matters only where replicas' files differ. Volumes are the same everywhere |
| A change of location | Each volume's row has its own. Leaders copy them, and another replica reads each back | Refusing the change has a race with an eviction, which would lose that volume |
| A damaged volume that is written again | It is overwritten | A delete can take effect late, and remove the sound copy |

The closing sums count the end of each hold that had ended when its era was frozen. A capture does not carry its hold's amount, so the audit would otherwise need every hold that was captured across the floor.

## Wrong guesses

- **A shard's round trip was taken to be cheap beside a read of the archive.** A page of a statement took one for each of up to 64 steps, and three of the first 400 seeds timed out on pages of a row or two.
  Bringing the 256 records before each step cured those, but not `chaos`, whose pages still took 1.2 to 2.3 s and never ended. The shard now describes each walk and the gateway follows it, and the same run passed.
  Seed 2000013141 has a slow disk, and a page took 150 ms there with no eviction and 290 ms with it. Walks and workers of their own for old pages did not make it pass. Bringing the last page's records along with the next did, narrowly.
- **A copy that its own writer had read back was taken to be safe.** [It was not](bugs/moved-archive-loses-volumes.md).
- The first run of `chaos --evict` evicted nothing, since payments were overdue only after a day. It now fails if nothing leaves. That run had three busy cores, waited 1.4 s for payments before any fault, and missed the limit of 3 s once. It was not repeated on those cores.
- `verify --history` lost its place at the first thawed record, and then unpacked a block for each record. That took 65 s for 1.1 million payments.
- The first seeds let the archive fail during the calm in which every request must be answered. Where requests need the archive, the calm now includes it.

## Checks

The model knows no expiry of keys, so the fault tests set `payledger.evictAfterMillis`, which has history leave within seconds while its keys are retained. Retries, mendings and nearly all reads then meet the archive.

- 600 seeds passed just before the fix of moves, 150 of them with losses, and 240 after it. History left in nine of ten.
- `chaos --evict` with the archive's four faults kept every promise over 45,000 payments, as did `destroyed-shards-after-eviction`. Only the second was run again after that fix.
- Eight bugs were planted together, and eight tests failed. A floor that the store took too high was caught only by a test that was then added.

On f3182404, after the fix of a move of the archive, 1,800 evicting seeds from 2000050000 passed with all faults, and 3,000 from 2000040000 with losses.

## Measured

`tools/drills/eviction.sh 0 SECONDS NODES --flat-out`, with a few thousand payments in flight. Keys lasted 30 s, there were 240,000 accounts, and the archive was a local directory. The nodes and the load shared three cores of a busy machine,
which is why no run reached 100 million payments. Each column is one run, and none had Stripe's notifications.

| | Three nodes | Three nodes | One node |
|---|---|---|---|
| Payments | 1.1 million | 13.0 million | 27.3 million |
| A node's stores afterwards | 26 MB | 204 MB | 431 MB |
| Volumes | 43 MB | 477 MB | 994 MB |
| `verify` | 10.9 s | 15.7 s | 3.1 s |
| `verify --history` | | | 29 s |
| A node that starts on an empty disk | 13 s | 23 s | |
| `restore` from a backup, with its volumes in place | 2.1 s | 3.0 s | 2.9 s |

The one node had a heap of 512 MB. It was resident in 900 MB at 2 million payments, 961 MB at 14 million and 972 MB at 27 million. Under its full load the stores held up to 390 MB more than afterwards, and that margin grew during the run. We did not find out why.
Sixty of the oldest payments were looked up in 5 ms and refunded in 13 ms, by the median. Nothing was timed against a distant bucket, nor was the cost to the main job.

## What stays

**The goal was 4 B a payment, and 15 B stay,** in place of 60. So the times above still grow with history.

| Table | For each payment | Why it stays |
|---|---|---|
| Uses of keys, with their summary | 13.5 B | They move with slots, and guard notices by key. A summary of 3 B would have to be replicated and moved, and each hit confirmed in another shard's volume |
| Marks | 1.5 B | They go by account, so a volume would need a second index |
| References and charges | 20 B for a reference and 45 B for one of Stripe's charges, by estimate | A search, or a new charge, would have to rule out every volume |

Thawed transactions stay too. A trial balance within old history reads 1 MiB a page and at most 64 pages, so it may get 503 among records of many kilobytes.
