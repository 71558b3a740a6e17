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

### `chaos --evict` misses its limits on waiting

These are the runs of seed 10000731905 since [its test was mended](loosened-tests.md#060-the-fault-tests-long-statements).

| Code | Cores | Outcome |
|---|---|---|
| c6f53b81 | Nine, on a machine with a load of 75 to 120 | **Failed** its settling, with 911,000 requests unanswered. Payments waited 35 s from the first fault on. Its checks of money did not run |
| With [cheaper old pages](bugs/old-pages-never-finish.md) | The same | Stopped by us after 190 s, for want of cores |
| bf9e9e74 | Eight | Every check of money passed, over 836,000 payments. **Failed** two limits: beside greedy readers, 25 of 19,004 payments were answered within 3 s, and the last growth took over 120 s. The longest wait was 69 s |

The cause is unproved. History leaves after a second in that test, so a delayed notice needs a thaw, which takes three commands, the last in a frame of its own. The greedy readers began 2 s after a 44 s outage of the archive, and may have met its backlog.
Letting those commands share frames, as queries now do, is the first thing to try. [Later runs](fault-runs-of-0.7.0.md) showed that guess to be wrong.

### After a real upgrade

Three nodes of each release recorded payments, holds, transfers and Stripe's charges, refunds and disputes, with keys of 30 s. They were upgraded, and all of that left for the archive. Every node was then killed, and one rebuilt.
Each read was compared with its answer before the eviction. Every payment was then refunded, events were sent again, holds captured and transfers reversed, and the results compared with those of a copy that had evicted nothing.

| Upgraded from | Reads | Results of writes | Differences |
|---|---|---|---|
| 0.5.0, a node at a time | 4,789 | 2,226 | None |
| 0.4.0, killed | 3,595 | 1,676 | None |
| 0.3.0, killed | 3,595 | 1,676 | None |
| 0.3.0 through 0.4.0 and 0.5.0 | 10,759 | 4,976 | None |

The five recorded clusters of 0.3.0 and 0.4.0, with their forced quorums and moves, were also evicted once, read and refunded. Those of 0.5.0 were not yet a day old, so nothing of them could leave.
`EvictionAfterUpgradeTest` repeats this on one node. With a payment's parts left out of the volumes it failed for 0.4.0 and 0.5.0, and 0.3.0 has no such rows.
0.3.0 kept nothing of a charge, so Stripe's refund of one is an exception until the charge is sent again or looked up. That is so without eviction too, and the manual now says it.

## Pages of large records

A statement of 1,000 rows began a walk at each of some 30 marks, and shared 3 MiB among them. With records of 10 KB no walk was whole, and the budget was spent. Each missing record then took a round trip that carried all 3 MiB.
Now the walk that a query is on is always finished, and each round guesses about a page, in the order of need and by the size of the last round's records.
Sums for trial balances are also kept every 2 MiB of records, since 8,192 large ones could exceed the 64 pages that one may read.

These are seconds for `limit=1000`. The two versions alternated three times on the same data, on nodes that had just started, and on crowded cores.

| Page | Before | After |
|---|---|---|
| A statement, newest first, of 10 KB records. It was the nodes' first request | 12.6-13.0 | 2.5-5.1 |
| A customer's statement of those | 7.8-12.4 | 0.7-1.0 |
| A merchant's payments of those | 9.6-28 | 0.8-1.3 |
| A statement of 30 KB records | 5.5-17 | 0.7-1.6 |
| A merchant's statement of small records | 0.13-0.16 | 0.14-0.17 |
| A customer's statement of small records | 0.04-0.07 | 0.07-0.11 |
| A merchant's small payments | 0.4-0.9 | 0.6-0.9 |

Some small pages were slower afterwards. The old version had been warmed by its hundreds of round trips, but we did not show that to be the cause.
The feed, lists of payments and pages of balances [were made cheaper later](bugs/old-pages-never-finish.md).

Seed 2000100405 timed out on pages of one row, both before and after this change. It passes at 80a84682, which reads an account's home once for a page.

## Measured

`tools/drills/eviction.sh 36000 SECONDS 1 --in-flight 4000` ran once for 273 s at 80a84682, and once for 2,730 s at c3aec3cf. Keys lasted 3 minutes, there were 241,000 accounts, and the archive was a local directory.
The node had a heap of 512 MB, and shared five cores of a busy machine with the load. Every answer and final balance was right.

| One node | | |
|---|---|---|
| Payments | 10.0 million | 100.5 million |
| Stripe's among them | 0.22 million | 2.18 million |
| The stores afterwards | 165 MB | 1,549 MB |
| Volumes | 418 MB | 4,139 MB |
| `verify` | 3.7 s | 4.5 s |
| `verify --history` | 18 s | 69 s |
| `restore` from a backup, with its volumes in place | 2.9 s | 3.6 s |

| Millions of payments | 6 | 13 | 20 | 40 | 60 | 80 | 100 |
|---|---|---|---|---|---|---|---|
| Resident, MiB | 1,043 | 1,093 | 1,103 | 1,106 | 1,126 | 1,105 | 1,122 |
| Filters and indexes, MB | 27 | 35 | 42 | 37 | 41 | 40 | 43 |

From 20 million on, all samples lay between 1,093 and 1,128 MiB. Filters and indexes do grow by 0.1 B a payment, until they reach their limit and are paged. This run stayed under its limit of 64 MiB.
The 20 oldest payments were looked up in 3 ms by the median. Ten were refunded through the API, in 7 ms, and ten by Stripe's events.
The load fell up to 17 s behind its schedule in the first 800 s. Nothing was timed against a distant bucket, nor was the cost to the main job.

Each backup was then restored three times onto three nodes, which shared the five cores.

| Three nodes, seconds | 10 million | 100 million | The same before small rows were hashed together |
|---|---|---|---|
| `restore` | 2.3, 2.3, 2.3 | 3.8, 4.2, 4.4 | |
| `verify` | 6.2, 7.2, 7.2 | 32, 37, 39 | 29, 34, 35 |
| A node that starts on an empty disk | 9.1, 9.3, 13 | 33, 36, 37 | 34, 35, 37 |

**The goal was no longer with ten times the history, and they take 1.8, 5 and 4 times as long.** An earlier run of 1.1 and 13 million had shown 1.4 to 1.8 times, since fixed costs hid the growth.
A restore copies what stays. A new replica also compares every row of it, and `verify` goes through all marks twice besides.
At 5 million payments, calls to the digest were half of the comparison's profile, so small rows are now hashed together. **That showed no gain.** At 100 million, the two passes over the marks were the largest part of a profile of the first 15 s.
Seeking past each account's evicted marks would save those, and was not tried. Leaving old rows out of the comparison would break the promise that `verify` compares every row, for rows that still decide answers.

The first attempts ran flat out on three nodes, with keys of 30 s. Requests then waited longer than that, and the generator took expired keys for wrong answers.
Stripe's events also went unanswered for over a minute while the other load saturated the nodes. They had [too small a share of each turn](stripe-on-full-nodes.md).

## What stays

The uses of keys have since [left too](packed-uses.md), and 4.9 B stay. This section and the last are from before that.

**The goal was 4 B a payment, and 15 B stay,** in place of 60. These are from the run of 100 million.

| Table | For each payment | Why it stays |
|---|---|---|
| Uses of keys | 8.6 B | They move with slots, and guard notices by key |
| Their summary | 3.8 B | Without it, a search reads once for each period |
| Marks | 1.4 B | They go by account, so a volume would need a second index |
| Charges and their search index | 70 B for each of Stripe's charges, and by estimate 20 B for a reference | A search, or a new charge, would have to rule out every volume |

Thawed transactions stay too. These ways to shrink the uses were weighed by arithmetic, and none was built.

| Option | Would leave | Why not |
|---|---|---|
| Archive the rows, and confirm each hit of the summary there | 5.2 B | A payment whose notice came first asks whether its key has an ended use, in the log entry that claims the key. So a false hit would put the archive on a payment's path. The summary is also each replica's own, and would have to be replicated, moved with slots and mended |
| Keep only a short print, and take a hit for a use | About 4 B | With 18 bits and five years of periods, one fresh key in 4,000 would be called reused, and its notices never applied |
| Code the rows as tightly as 80 random bits allow, and drop the summary | 7 to 9 B | It is a new file format, and still misses the goal |

None of them helps a ledger whose payments are all Stripe's, where the charges are five times the rest.
