# Simulating whole nodes

## Problem

0.3.0 passed a million seeds of the [ledger's simulation](simulation.md), and still lost data. That simulation reached 27% of a node. The
rebuilt node has no thread, clock or disk of its own, so all of it can now run in one. What remained to choose was who judges a history, and where the
callers enter.

## Options

| The judge | For | Against |
|---|---|---|
| The ledger simulation's `Truth` | Knows the exact order of commits | Reads shards' stores and uses the product's types, so `chaos` could never share it |
| A new model | Could be shaped freely | A third copy of the rules |
| **The fault test's checker** | Shares no code with the product, and needs only what callers saw | Bounds are looser, since it knows only windows of time. It has no expiry of keys, and allows no loss |

The fault test's stories and readers came with it: they now drive a `Caller` that is HTTP or simulated. `Truth` stays. It is part of the `ledger`
module's own tests, which cannot depend on `tools`, and it runs windows and retentions of a second that the checker would reject. So there are still two
judges, and not one.

Callers enter at the `Gateway`, through an adapter that gives the API's statuses and fields. Entering at HTTP would cover more, but that layer reads
the real clock and uses Netty's loop. The audit has its own threads. Both are left out, and so is the Java client.

## What it found

All five bugs are in recovery, and none of the first 1,000 seeds met one. Four came from adding forced quorums that lose writes while the
cluster is changing. Two could destroy a shard.

| Bug | Seen in | Fix |
|---|---|---|
| A shard that was forced before it had slots had no janitor. It stayed in doubt, and refused its first move for ever | 2 of 40 seeds with such a loss | Janitors go by the slots as they will be after the present move. So mending also asks the move's target |
| While any node was joining a shard, the members that a forced quorum had dropped were not taken back. A new shard never finished its founding | 1 of the same 40 | They are added first |
| Shard 0 is forced, and the lost nodes return with a map from the overruled history, of the same or a higher version. Nodes disagreed for good. Once, **the survivor deleted its replica while it was the shard's only voter**, apparently because the dead map said that it had moved | 3 of several hundred | The leader of shard 0 raises the version by a billion for each forced quorum. 350 such seeds then passed |
| A survivor is forced after the map has let it go. **It deleted the only copy**, as the map said. We had seen this by reading, and dismissed it as implausible | Seed 21521 | A sole forced voter is kept, and its first step is to list itself in the map |
| A file rots before its checkpoint is taken, and so matches the manifest. The replica tried it again for ever and never voted. After a power loss the other two waited for it | Seed 1172 | Damage that the store finds in a checkpoint on the second try is treated like a failed checksum |

It also showed that over half of the seeds read the disk on a loop, just after fetching ahead was written. After fixes in the store and the shard, 3 of 30 do.

These remain:

- The map's version is raised about 100 ms after the force, and a lost node that returns sooner can still win.
- An order is obeyed by a replica with an empty log, if no peer objects.
- Draining a node that is down removes its vote before its successor joins. If one of the two remaining voters then loses its disk, the shard
  needs a forced quorum, even though the drained node has come back. Nothing is lost. We left the product as it is, and the simulation no longer empties a disk then.

Two failures were the test's own: it took a leader that had not yet noticed its loss for a forced one, and it compared states by an index that is published a
turn late. One was the model's. After the clocks leapt by just over a second, it refused a capture that came within the hold's life in real time.

## Can it fail?

Each bug was planted alone, on the simulation as it stood then. The figure is how many seeds ran up to the first failure. A star means that only the seeds whose
turn includes the relevant fault were run, which is one in 32 or 34 (one in 101 for keys), and the failing seed was checked to pass without the bug. The simulation's author chose the bugs, and had written none of the product.

| Planted bug | Seeds | Planted bug | Seeds |
|---|---|---|---|
| 0.3.0's overdraft: any grant proves solvency | 25 | A read needs no quorum | 8 |
| A caller's refund is evidence of success | 1 | Half of the voters are a quorum | 3 |
| A refund and its notice are not paired | 1 | A follower acknowledges before its sync | 1 |
| A dispute that is won and lost is no exception | 6 | A leader counts itself before its sync | 3 |
| An exception that no longer holds stays | 19 | Any disk is trusted | 32* |
| A jump of the clocks ages a hold | 17* | A disk is trusted without a witness | 32* |
| A jump of a year is followed | 5* | A stale order forces a quorum | 1* |
| A debit ignores debt | 3 | Peers agree to rival orders | 7* |
| A home refuses without asking its parts | 2 | A copy of a node is believed | 3* |
| A refusal is not recorded | 1 | An I/O error counts as damage | 7* |
| A result is not recorded | 1 | The store is not put back to the checkpoint | 3 |
| Bodies are not compared | 2 | The count of parked keys is lost at a restart | 3* |
| Every replay claims to be the first answer | 1 | Nothing is mended after a forced quorum | 15* |
| Keys live half as long | 1* | No fsync of the log | 2 |
| A transfer is reversed twice | 4 | No sync of a new segment's name | 2 |
| A payment drops its parked facts | 1 | No sync of a reused segment's name | 1 |
| A move drops parked facts | 30 | No sync of a checkpoint's rename | 1 |
| A move drops the claims made during it | 8* | No fsync of a copied file | 4 |
| A move loses the credit limit | 30 | No fsync of a run | 1 |
| A snapshot takes the gateway's old time | 3 | A small file is replaced without its fsync | 1 |
| A statement skips rows of the same time | 4 | The same, without the sync of its name | 1 |
| | | No sync of a new directory's name | 1 |

These 26 were missed:

| Planted bug | Seeds tried | Why, as far as we know |
|---|---|---|
| An expired hold that is not yet swept still holds | 96 | The model cannot date a refusal in ledger time |
| Freezing a part checks neither epoch nor counters | 96 | It needs a rare race |
| The witness's age is ignored | 60* | Few runs last long enough to have a machine image that is 6 s old. The simulation of consensus catches it |
| Another node's disk is accepted | 48* | An unsure replica catches up anyway |
| All drafts of checkpoints share a name | 48* | Work on a worker runs whole |
| A jump of the clocks ages keys | 60* | The jumps that are followed are shorter than the retention |
| 20 other syncs: 9 in `ReplicaDirectory`, 4 in `StoreDirectory`, 3 in `Checkpoints`, 2 in `SegmentFiles`, and one each in `Log` and `Download` | 40 each | Most are repeated by another sync, or matter only if a kill at one exact step is followed by a power loss. We did not prove that of each |

Of 0.3.0's other faults below `server`, we did not plant the closed exception that hid a later one, the unknown command tag, the rotten backup, or anything that follows
a restore. No story closes an exception, forges a frame or takes a backup.

## Wrong guesses

- **That power losses would find a late sync.** Acknowledging before the sync survived 96 seeds, on a follower and on a leader, since the power must fail on
  the right machines within a millisecond. Now the simulation asks a twin of each disk what it would hold, as the leader applies an entry. Those two bugs take 1 and 3 seeds.
- **That random traffic would meet a move of slots.** A move begins seconds after its command and is soon over, so both bugs of moves that lose data survived 96 seeds.
  The operator now often waits for the change to begin, and traffic and the next fault start then.
- **That more seeds would find the bugs.** New kinds of accident found four of the five.
- **That a seed would take a tenth of a second.** It takes about one second of a core, and the profile is flat: the nodes' real work, checkpoints and JSON. A million seeds would take
  about 280 hours of one core, and **we did not run them**. The largest run was of seeds 20000 to 21999 on 1f51e75, with 3.0 million attempts. One failed, which is seed 21521 above.

## The seeds in 0.6.0

### What a seed draws

A seed has 3 to 6 nodes and up to 4 shards, or one time in 83 up to 21 nodes and 25 shards. It draws the loops, replicas, zones,
sizes of checkpoints and memory, a few nearly empty accounts, and some of the stories. It has a few kinds of fault, which strike
in 4 to 16 rounds and overlap. A typical run has 1,400 attempts at requests and lasts 14 simulated seconds.

| Faults | |
|---|---|
| Processes | Kills, quick restarts, gentle stops, pauses, and power loss on one machine or all, also in the middle of a write or of recovery, and just before a rare sync |
| Network | Isolation, partitions, one-way cuts, resets, lost messages and delay |
| Disks | Slow, hung or full; failing writes or reads; rot. A power loss drops or tears whatever was not synced, names too, and in half of the seeds out of order |
| Disks' contents | Empty, old, cloned or swapped; a restored machine, also just when its vote is needed, and with catching up cut short; a copy of a node started elsewhere |
| Clocks | One or all jump by seconds, days or a year, either way, with or without a restart |
| Operators | Add and drain nodes, add shards and finalize: twice, late, through two nodes, and through one that dies meanwhile. Restart the nodes in turn. Take backups. Force a quorum needlessly, without loss, or [with it](#losses) |
| The archive | One seed in three has one, or all with `-Dsimulation.archive=true`. Its requests fail, lose their answers or take effect late, on some nodes or all, and its objects rot or vanish |
| Load | Admission has room for only a few requests |

Only a minority of a shard's disks forgets at a time, since no promise covers more.

### Losses

One seed in 39 ends with up to three losses of a quorum. A seed of losses has a small cluster and goes straight to them.

| | What is drawn |
|---|---|
| The loss | The doomed nodes first go on alone, or with some others. A survivor may have been the leader, and logs keys that the rest then pay with another body. A node may be paused or cut off during the orders |
| A further loss | It comes between two orders, during the mending or after it. It takes the same shard or another, or takes the survivor and brings back a rival |
| Growth | The loss finds a new shard being founded, its slots on their way, or all of them there. Shards and nodes are also added between the losses |
| Clocks | Some or all are wrong by 1.5 s to a year, either way, across the losses, the orders and the mending |

A simulated operator gives an order for each shard that has no leader. If it is declined, the operator tries another copy, and then starts lost nodes.
Those return with their old data, which the runbook forbids, except for a replica that would serve beside [a survivor that is out of reach](../docs/using/fault-model.md).
Every seed must end with all shards serving, unless orders have parted and the ledger lists [`stranded_slots`](../docs/using/fault-model.md).

### What must hold

| When | Check |
|---|---|
| After each turn of a loop | No replica halts or finds damage without a fault that explains it. No serving replica goes back, and none that has forgotten counts before it has caught up. No follower has another answer than its leader. No loop writes to a disk. No node logs an exception that means a bug |
| At every 4th to 32nd log index | Replicas at the same index have the same rows and journal. If the power failed now, what the leader has applied would be on a majority's disks, and no log or checkpoint would be damaged |
| Before a rare change to a disk | If the power failed now, that replica's files would open, and hold all that it has promised |
| In one seed of six or so | The audit finds nothing on right books, and has rotten replicas rebuilt |
| After a backup, and with an archive | The archive catches up, and the status claims no more than it holds. A restore fails only on a damaged object, which it names. Otherwise the new cluster has the same journals up to that time, replays their keys, and has sound books |
| Within two minutes of the last fault | Every request has a final answer, every replica has caught up, and all nodes have the same settled map |
| At the end | The model explains every answer, list and transaction. Each small account can spend exactly what it shows |
| In one seed of 101 | A key replays for its whole life and is then new |
| When an order after a loss is declined | Its reason is true. A copy that is said to lack a handover, an arrival or a forced quorum lacks one of that kind, by its log on disk and by what each leader was seen to do |
| After a forced quorum that lost writes | The model does not apply. Every key and opening is sent again: none has two transactions, and each success that a survivor or another shard held is replayed. The books sum to zero, balances match the feed, each account can spend exactly what it shows, every slot is where the map has it, and the audit is quiet. The same holds in a ledger restored from a backup that was taken during the mending |
| Over 600 seeds | Each rare state was reached, such as a loan during a debit, or a fact parked during a move of slots |

### What it leaves out

- HTTP, API keys, healing, the audit's comparisons between replicas, and the commands' own code. Their tests and `chaos` use real threads.
- Restoring a backup because no copy can be forced. The lost nodes can always be found again.
- Two releases side by side. A rolling upgrade restarts the same code, and `RollingUpgradeTest` covers the rest.
- Races between threads. A piece of work on a worker runs whole, between two turns of the loops.
- Large data. Ribbon filters, for example, need millions of rows.
- Reads of the disk on a loop, which still happen in a few seeds of a hundred. `-Dsimulation.noColdReads=true` fails a seed on the first.
