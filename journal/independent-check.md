# The independent check

## The problem

The ledger's own tests were written with the ledger, so they share its author's reading of the rules. The simulation
replaces the log, the network and the disk with models. Neither can show that real processes keep the promises. So
`payledger chaos` was written from the published contract by an author who wrote none of the ledger, server, storage or
consensus code. A test forbids its model to import anything else in the project. That is why the money function is
written again there.

## How a read is bounded

The hard part is saying what a read may show when thousands of writes have unknown outcomes. These were weighed on paper;
only the last was built.

| Option | Against it |
|---|---|
| Search for a linearization | Exponential in the open requests, and a storm has 750,000. Split reads are not linearizable anyway |
| Bound each balance by requests alone | A write whose reply was lost stays "maybe" until it is settled, so the bounds are widest during faults, when they matter. Repayments and expiries have no request at all |
| **Check the feed against the requests, then use its order** | It trusts the feed's order, so that is checked against real time too |

A shard commits in order. So a transaction committed after every earlier one was sent, and before any later one was
answered. That gives every transaction a narrow window, and a read must equal the sum of one prefix per shard within
those windows. Up to 512 combinations are matched exactly; beyond that, the read must lie between their extremes. Checking
10.9 million requests and 4.4 million transactions takes about a minute.

## The promises, and how each is checked

| Promise | Check |
|---|---|
| One result per key | All final answers to a body are the same bytes; other bodies get `idempotency_key_reused`; at most one is not marked as a replay. Every key is sent again after the faults |
| Never lost, never twice | The feed holds each acknowledged write once, with the model's entries, and nothing that no client was told of |
| Sums to zero | Each transaction, each snapshot's totals, and each listing of balances added up by the client |
| No overdraft | Every debit and hold is replayed in ledger time across shards. A voluntary debit must find the debt paid, and no debt is ever overpaid |
| Fresh reads | Balances, available funds, payments, keys and holds, within the windows above |
| True refusals | Each code has its own test. For `insufficient_funds`, the least that the account could have had in the request's window must be too little |
| Facts only move forward | Each fact posts the change in the money function; a look-up lies between the facts acknowledged and the facts sent; no later look-up shows less |
| A refund without an id counts once | The feed's order says which notice, if any, came later and stands in for it. From there it is checked like any refund, and must be listed once, under the notice's id |
| No jump of the clocks expires a key | All clocks go a year ahead and back before every key is sent again. Any `idempotency_key_expired` counts as a false refusal |
| Holds, reversals, refunds | Each ends or happens once; no capture after expiry, no expiry early, none forgotten |
| No jump of the clocks ages a hold | Day-long holds are open through every fault, and must not expire. A capture may be stamped after `expires` only once ledger time has outrun the clients' own, and only if the feed's steps of up to a second fit in the hold's life |
| Snapshots | Hold all that was acknowledged and nothing sent later; equal the feed at that time when listed during and after the faults |
| Statements, payment lists, the feed | Paged through faults and through any node, then compared with the final feed |
| Recovery | No process exits; every node is healthy within 90 s of each fault; `verify` and the audit find nothing |

Some checks were made with throwaway scripts, and are not in the repository:

- 1,267 probes took the HTTP contract line by line, with totals beyond 64 bits and mangled cursors.
- All clocks of a real cluster were moved forward in 13 steps to 400 days, with two restarts. Keys replayed up to day 30
  and were new after day 32, while old payment ids and snapshots kept working.
- A cluster of five replicas had two nodes killed, paused or emptied at a time, under `chaos --against`. A backup taken
  under that load restored to the same balances.
- Two nodes of a six-node cluster were lost for good under load, and their stale third was forced, while clients retried.
  Then every key was sent with another body and with its own, and the feed was searched for repeats.
- The leader of a one-shard cluster was cut off, muted or paused, and read while the others took a write.

## Planted bugs

Each was switched on alone in a copy of e09a8f1 or 267194b, for a run of one to ten faults at 500 or 1,000 payments/s. The numbers
count failed checks. The first five had also been caught in 0.1.0, each in its first run.

| Bug | Caught by |
|---|---|
| Acknowledge before replication | Never lost (156), one result per key (265), fresh reads (281), and eight more |
| Skip the claim | One result per key (49,779), never twice (15,883), and eleven more |
| Read without a quorum | Fresh reads (51), and two more |
| Drop a refusal's record | One result per key (2,963), and seven more |
| Vote from an empty disk | One result per key (29,019), and two more, in the second run. The first passed: the bug brings a node back as a founder, and its victim had by then rejoined as a new member, so its votes did not count |
| A wide read joins a sweep that has begun | Fresh reads alone (10) |
| A jump of the clocks ages holds | Holds alone (11) |
| A spare follower's part of a quorum round is answered without asking it | **Missed** by `pause`, `partition` and `one-way`. Caught by `partition-reads`, which was written for it: fresh reads (788), and one more |

A busy leader's reads ride on its next entry. Once it is cut off, that entry never commits, so its reads wait and the
separate quorum round is never tried. Keeping writes from that node was not enough (two runs): other nodes' frames were in
flight at the cut. It worked only at 60 payments/s. So the fault first holds every write for half a second.

In 0.1.0, no fsync of the log tested `power-loss-all`: every replica found its log damaged, and the cluster never
recovered.

## Findings

| Finding | Found by | Fix |
|---|---|---|
| A new shard has one member at first, so "the median clock" was that node's own. A year's error there could have expired every key in the ledger | Reading the code. `add-shards-clock-ahead` was written for it, but never hit the short window in four runs | 62b44ff |
| After three incoherent reads, a split account's `balance` came from one instant and its `held` and `owed` from another | Reading the code | 5706936 |
| Slot moves were sized by their total time, so on a slow machine they shrank to one slot each. Adding shards for 10,000 accounts took from 5 s to over 2 minutes | `add-shard` | 62b44ff |
| After all machines lost power, replaying the log held service back for 15-20 s | Separate machines | 013a52c |
| The currency `UYW` was refused; a payment to an existing `owed:` account got `account_not_found` | The contract probes | b4f434e |
| Starved of CPU, a cluster took over 90 s to clear its backlog after the faults | The check of 0.1.0, below | 9e42448; see [backlog](backlog.md) |
| A new shard stays without a leader if its second member reboots while it is added | The check of 0.1.0, below | 0f86bb0 |
| Under overload, refusals reach clients late | `chaos overload` | 8b2c973; see [overload](overload.md) |
| A restarted follower of one shard got only heartbeats for three minutes, until the leader changed. Its node stayed unhealthy, and the shard on two copies. 0.1.0 has this too | A run on two crowded cores, below | d6a0fd7; a [trap of the library](consensus-library.md) |
| From 0997517, a widely split account could be read only through two nodes, chosen by number. Had both been drained, or been in a lost zone, its balance would have stayed unavailable | Reading the code | afb7650 |

## What the check missed, and wrong guesses

- A review of the code found bugs that these runs had not: an account created during a slot move could lose its funding
  entry, and a merchant's list omitted payments that were all fee. The first needs a rare race, and the workload never
  made the second. It does now.
- Two keyed refunds with one refund id both got 201. The check would have flagged some of those, but had been loosened
  to allow a refund that moves nothing, on the guess that this was meant. It now demands that an id is used once.
- The check first demanded 202 for a fact that names a refused key. The contract is silent, and 404 with an exception is
  the better answer. The check now accepts that only once the key has a result; the API's author reviewed the change.
- A 23 s wait after `kill-all` was reported as slow recovery. The timeline showed a second fault on top of the first.
- The rule that a voluntary debit finds the debt paid took each shard's own total as the debt, and raised a false alarm once
  a home moved while in debt. Its replacement (87ea503) is the same for homes that stay, but let an overpaid debt pass.
  That now has its own check.
- The first run with unnamed refunds broke six promises, all in the model: it dated a notice by the refund that it stands
  in for, and one wrong window narrows all those before it on its shard. Read the `ORDER` failures first.
- The stranded follower showed during `clock-jump-all`, so the clocks were suspected. The leader's heap dump showed a
  replicator with nothing in flight and no timer, left from the fault before. The first test for it passed without the fix,
  twice, for different reasons; a test of a race needs running against the old code after every edit.
- Expected: wrong answers in the first runs. There were none. The faults found lay in timing, and in code that runs rarely.

[Testing](../docs/internals/testing.md#the-fault-test) lists what `chaos` does not cover. It also does not check how soon a debt is repaid, or
the three seconds after which a request is refused.

## Forced quorums in 0.6.0

A model that wrote none of the ledger made this check, with throwaway scripts and real processes on six cores. It made 75 runs of three to nine nodes, on builds from 4ae5f5bb to b4dbe3a4.
A run lost majorities under load, followed the runbook, sent every key again, and compared all answers with the final feed. The stories had deposed leaders, old disks, growth,
second losses, wrong clocks, a survivor or a command that was killed in mid-order, and data of 0.3.0, 0.4.0 and 0.5.0. The command reported a forced quorum 115 times.

| Promise | Checks | Failed |
|---|---|---|
| A key pays at most once, and as it was last answered | 261,422 | 0 |
| An answer from outside the lost time stands | 224,570 | 0 |
| A transaction from the lost time replays if it survives | 14,219 | 0 |
| An opening, a refund or a hold's end happens once | 47,636 | 0 |
| A balance equals the feed, and exactly what is available can be spent | 59,157 | 0 |
| A read has every surviving write that was acknowledged before it | 6,870 | 0 |
| Every key replays after a backup and a restore | 131,385 | 0 |
| An account has the currency of its surviving entries | 120 | 10, before the fix |
| A revoked API key is refused | 12,280 | 6, all reads of the status |

Fifteen orders were declined for a missing milestone, and each refusal named it. No copy that had kept up was declined for one.

| Found | Outcome |
|---|---|
| A deposed leader's tail opened an account in euros, which the others then opened in dollars and credited. After the forcing, those dollars were paid out as euros | The tail is cut there too. An account's id is a key, and the rule had covered only idempotency keys |
| `status` called a new copy caught up before it had been compared, so the runbook allowed the step that stopped the shard | It is listed only once it has been compared |
| After one of two joint orders was obeyed, two refusals sent the operator to each other's node | The runbook says which node to stop |
| A revoked `root` reads the status of a node that has an older disk and reaches no shard | A stated limit |

**What the random stories missed.** One of them also passed on 0.5.0, which is known to keep a tail whose keys were paid elsewhere. Probably other requests fill a leader's four open entries before
the chosen keys arrive. So a further story sends one batch to a quiet leader. On 0.5.0, `verify` then names second payments. At b4dbe3a4 the tail is cut and each key pays once.

Five runs ended early or failed through mistakes in the scripts, such as waiting for `verify` before the lost nodes were replaced. In one more, an order waited for a shard that
had only a new copy and its source left, which is a [known wait](../docs/known-issues.md#requests-that-wait).

**The general check, at ef2eca76.** Three runs of 150 s overlapped kills, pauses, partitions, power losses, old, empty and damaged disks, wrong clocks and growth. Every promise held for 40,701 writes.
So did a run of contending debits, and one against an exact model. That model first reported 28 wrong verdicts, since it predated 0.5.0's `refund_exists` for a request with no id. It reported none once it had the manual's rule.

Not tried with a forced quorum: TLS, `--gone`, a key's expiry, Stripe, healing, and a large ledger.

## Benching, joining and stops in 0.6.0

A tester who wrote none of the product made 25 runs on real processes, at five commits from 45a6b5a7 to 98d88fe2, with a load and a checker of its own. Most carried under 200 payments a second.
**No payment was lost or applied twice, and no read was wrong.** As a control, a quorum was forced on an old disk, and the checker reported 3,740 faults.

| Promise | Checked | Broken |
|---|---|---|
| An acknowledged payment is applied once | 1,525,674 payments, against 720 final balances | 0 |
| A key keeps its answer, and refuses another body | 2,272,434 repeats; 8,070 other bodies | 0 |
| A read holds all that was acknowledged | 150,212 balances; 13,246 look-ups | 0 |
| `insufficient_funds` is true | 453,013 refusals | 0 |
| Benching loses nothing, and a shard outlasts a second reboot or pause | 22 rounds with old and empty disks, on 3 and 5 replicas; 6 second faults | 0 |
| A token admits one node | 18 races, 12 of them with a leader killed, paused or cut off; 20 used, revoked or expired tokens | 0 |
| A loaded 0.5.0 upgrades one node at a time | 2 upgrades, each with a step back | 0 |
| Paged filters and floods forget no key | 2 runs with 1 MB for filters, 1.5 million keys and 1,644 refusals with 429 | 0 |
| Returning nodes lose nothing while the survivor is in reach | 10 runs, with the load at rest during each loss | 0 |
| Every shard serves after `can-stop` says yes | 36 stops | **5** |

| Find | State |
|---|---|
| `can-stop` allowed the leader to stop while its followers could not reach each other, and the shard halted | 208937e9 mends a link that has been cut for 15 s. At 98d88fe2 it still said yes one second after the cut |
| A dead node's replacement stayed uncompared, so `can-stop` never said yes, in 6 of 10 replacements | Changed in 28d015ed. At 6e22ead1 it said yes within 30 s in 5 of 5 further replacements |
| An earlier survivor that never led overruled a replica which had just joined the serving lineage. No payment was lost | Seen in one run. Changed in 4082979c, and not seen in three runs since |

`verify` passed in 19 runs. In four it could not reach an earlier survivor that waited for an empty disk, and in one a node that the rig had stopped. One run was left unchecked,
since its only voter rebooted beside such a survivor, and waited as the known issues say.

Not checked: a single lagging shard, floods on streams, the hand-over from a slow disk, TLS, tokens after a restore or a forced quorum, more than one cell, holds, notifications, card payments and the archive.

## One round trip, cards, the archive and sealed keys in 0.6.0

Another tester who wrote none of the product made 22 runs on real processes, at b8415401, d28b40b6 and f1ce68d2. The loads were light, apart from the one for sealed keys.
Nodes were killed, paused, cut off and restarted on old or empty disks. Two runs had 16 or 24 ms round trips, one had five replicas, and three moved slots under card payments.
**No payment was lost or applied twice, and no answer was wrong.**

| Promise | Checked | Broken |
|---|---|---|
| An acknowledged payment is applied once | 721,267 payments, of which 692,607 were in the run for sealed keys | 0 |
| A read holds all that was acknowledged | 69,485 balances. Of those, 1,775 were asked of a deposed leader's node while it was cut off | 0 |
| Benching loses nothing | 8 rounds | 0 |
| A loaded 0.5.0 upgrades one node at a time | 4 upgrades, three with faults and a step back | 0 |
| Cards' balances and `pending` follow the formula, and the feed rebuilds them | 4,767 payments with splits, refunds and disputes; 11,488 notices; 18,261 records | 0 |
| `up_to` pays no unconfirmed cent, and leaves no confirmed one | 1,005 payouts | 0 |
| A block binds every later request | 437 debits | 0 |
| The trial balance equals the feed | 448, some over the history of 0.5.0 | 0 |
| Card writes replay, and are found by their keys | 15,724 | 0 |
| The corners of `allow_owed`, charges, blocking and the checkout's role | 68 cases, four times each | 0 |
| At most 10 s is missing, and sending again applies each once | 2 losses of every node, and 2 of one shard. The oldest missing payment was 2.1 to 4.0 s old | 0 |
| `--as-of` gives exactly the feed up to that time | 12 restores, and a 13th that was refused | **1** |
| The archive catches up after its directory was away | 2 runs | 0 |
| Sealed keys replay | 900,404 keys with 1 MB for filters, after 5 copies and 4 kills | 0 |

**The find.** A new shard's leader was killed between its empty checkpoint and its first chunk. The next leader began the archive at its present index, though it had the whole log.
That left a gap of 4 s, for which `restore` refused a time and named the ranges that it held. It was seen once, at f1ce68d2.

**The first test of reads was blind.** A copy that answered reads with no quorum passed it, probably because a leader that is cut off steps down before the others have paid.
A second test gives one node an election timeout of 1.5 s, pays through the others, and reads that node at once. It reports 274 faults for that copy, and none for the product.
The 1,775 reads above are from that test.

Two runs ended early through mistakes in the scripts, and are not counted. In a counted run, `verify` twice could not check the keys, since the restored cluster had resumed a move of slots. A further run waited for the move, and `verify` passed.

Not checked: S3, pruning, damaged objects, fetching on the nodes, lost unsynced writes, wrong clocks, TLS, Stripe, streams and the clients, a key's expiry, and more than six nodes.

## Old history, Stripe and the clients in 0.6.0

A further tester who wrote none of the product made 20 runs under faults on real processes, and wrote seven scripted cases. It extended an earlier tester's load and checker.
Nodes were killed, paused, cut off, given wrong clocks, and restarted on old, empty or damaged disks. The archive was stopped, damaged and moved. Most runs had history leave after 3 or 4 s, and two had it leave by the usual rules, with keys that last 45 s.

**The table is of the last eight runs, at 807a2a51, in which no payment was lost or applied twice and no answer was wrong.** One had S3 and TLS. The fastest carried about 1,300 payments a second.

| Promise | Checked | Broken |
|---|---|---|
| An acknowledged payment is applied once | 230,208 payments. The Java, TypeScript and Python clients sent 136,813, 16,627 and 16,886 of them | 0 |
| A key keeps its answer, and refuses another body | 142,655 repeats; 927 keys with two bodies | 0 |
| Transactions and snapshots sum to zero | 311,333 | 0 |
| Nothing is overdrawn, and `insufficient_funds` is true | 122,299 instants; 10,218 refusals | 0 |
| A read holds all that was acknowledged | 15,831 balances; 15,137 look-ups | 0 |
| Notifications only move forward, to the formula's money | 15,574 checks | 0 |
| Holds, refunds and reversals happen once | 7,380, 2,377 and 1,941 checks | 0 |
| Past reads equal the feed, while 96,207 records leave the nodes | 1,314 past balances; 953 statements; 157 lists; 361 searches; 167 trial balances | 0 |
| A payment ends with what Stripe booked, and is found by its charge | 3,602 charges; 19,593 deliveries | 0 |
| A loaded 0.5.0 upgrades one node at a time | 1 upgrade, with a step back and 1,106 of those charges | 0 |
| Old history outlives a move or a restore | 4 moves; 5 restores with 134,151 records; 10 runs of `verify --history` | 0 |
| Every shard serves after `can-stop` says yes | 15 stops, each after a disk was emptied or damaged | 0 |

Scripted cases also passed at that commit. Pruning spared the volumes, a backup and the window. With the archive away, requests that need no old history were answered, a shard was added and a replica was rebuilt. Old payments were then refunded after a forced quorum.
As a control, five errors were planted in a record, one at a time, and the checker reported each.

| Find | State |
|---|---|
| **Old history could be lost.** After a move to a directory that was not yet mounted, the volumes lay on the leader's own disk, and `cluster archive` reported success. Replicas that saw the same wrong directory also evicted into it | Mended in 8a8d1035. The first passes at 807a2a51, and the second at f3182404 |
| A Stripe refund or dispute that had waited for its charge was dropped if a forced quorum lost that charge's event. Sending the lost events again left 9 and 10 of 300 payments wrong, at least two with no exception | Mended in 3950e90a. None was wrong in one further run |
| A charge that named a key, and came just before its payment, lost its later refunds once that key had expired. They were listed as `unmatched`. 0.5.0 does this too | Mended in 05690774. The case and 1,243 charges under load pass |
| With 10 KB of metadata on each evicted payment, a trial balance took from 9 s to over 20 s, on crowded cores | It took 1 to 2 s after 0840ea36 |
| On such payments, a statement or a list with `limit=1000` takes from 13 s to over 20 s. A statement with the default limit takes 0.3 s | **Open**, as measured at f3182404 |

Some alarms came from the scripts:

- One upgrade sent `reference` before it was finalized, and took the 400 for a recorded answer. It is not counted.
- The first run with TLS did not settle within 100 s. Its load dropped about 70,000 attempts on crowded cores, and the new handshakes probably swamped it. Later runs with TLS have longer timeouts and fewer connections, and all later runs keep fewer requests open. So that flood was neither explained nor repeated.
- The checker did not know `reversed_by`. It now compares that with the reversals.
- `verify` once could not check the keys of a restored cluster whose slots were moving. The script now waits for the move.
- One of the last eight runs reported a node as stopped. That node still held its directory's lock, so the script had probably followed a stale process id.

Five replicas were tried only at f3182404. Not checked: lost unsynced writes, high rates and overload, damaged objects and pruning on S3, fetching on the nodes, a forced quorum that loses an eviction, a key's reuse after its expiry,
Stripe's healing, thin events and connected accounts, splits, `up_to`, reconciliation, the clients' lists and feeds, and more than six nodes.

## The release check of 0.6.0

A model that wrote none of the product made this check on real processes. It extended the recorder and checker of [the first one](#the-first-release-check-of-060), which are outside the repository.

**At 96d31522, 25 of 25 scenarios ended, with 2,113,927 payments and 2 failed checks.** They shared 13 cores. These failed: stripe (seed 541132), orders (seed 354767).
The run took 523 s, and its peak averaged 23,625 payments a second. No payment was lost or applied twice.

- **One failure is a wrong answer, and is [open](../docs/using/fault-model.md).** A dispute's amount changed three times in one second, across the upgrade, and it cost 30.00 where Stripe had booked 20.00.
- The other was the checker's. Thin events were fetched only after a won dispute had opened again, so the ledger never heard of the win. The merchant and the fees were right. The checker now allows that, and passes the same record. Nobody has reviewed that change.

Fourteen earlier scripts of bugs, about CSV files, disputes, healing, `reconcile` and a forced leader, also passed at that commit. The other 77 were not run.

The new scenarios drop unsynced writes on real ext4, fill disks, cut links one way, move most clocks, declare nodes gone, force rivals, reuse keys whose uses have left, upgrade from 0.3.0 or 0.4.0, and restart behind a load balancer.
They also use the Java client, imports, exports, a backup elsewhere and a drain, and try random disputes and mangled bodies. Each had passed on an earlier commit. As a control, the losses of power failed once `fsync` did nothing.

| Promise | Checked | Broken |
|---|---|---|
| CONTROL: the checker reports an error planted in the record | 13 | 0 |
| Stripe's events end in the same money, state and exceptions in any order | 1,600 | 0 |
| A backup elsewhere alone holds all that was acknowledged before it | 2,907 | 0 |
| A balance holds all that was acknowledged, and nothing unsent | 55,819 | 0 |
| A block binds every later debit | 1,292 | 0 |
| A body means the same however it is spelled and sent, and a mangled one moves nothing | 1,500 | 0 |
| A caller that never retries loses nothing to a restart behind a load balancer | 17,782 | 0 |
| A contended insufficient_funds is true | 3,111 | 0 |
| A converted dispute costs what Stripe booked, within a cent for each movement | 708 | 0 |
| A cursor gets 400 exactly if its pages were lost | 5 | 0 |
| A damaged or missing S3 object is named, and gives no wrong answer | 298 | 0 |
| A dead leader is replaced within a second | 2 | 0 |
| A dispute costs what Stripe booked, after a win too | 522 | 0 |
| A dispute that began under 0.5.0 costs its merchant the same, or is listed | 800 | 1 |
| A hold, refund or reversal happens once | 12,894 | 0 |
| A key keeps its answer | 564,876 | 0 |
| A key keeps its answer until its retention ends | 32,223 | 0 |
| A key pays again only after its retention | 664 | 0 |
| A key refuses another body | 3,299 | 0 |
| A key that has expired names no payment | 664 | 0 |
| A look-up is fresh, and never goes back | 30,108 | 0 |
| A new API key works, and a revoked one does not, on any node | 44 | 0 |
| A notice by key counts exactly if the key was never used before, though its use has left the nodes | 25,652 | 0 |
| A notification is accepted, early, late or twice | 29,747 | 0 |
| A payment ends with what Stripe booked (healed) | 181 | 0 |
| A payment ends with what Stripe booked (healed, connected) | 64 | 0 |
| A payment ends with what Stripe booked (pushed) | 245 | 0 |
| A payment ends with what Stripe booked (pushed, connected) | 221 | 0 |
| A payment ends with what Stripe booked (thin) | 48 | 1 |
| A payment ends with what Stripe booked (thin, connected) | 44 | 0 |
| A refund with no id counts once | 472 | 0 |
| A refusal is recorded, and never guessed | 14,222 | 0 |
| A refused key has not paid after a loss, unless a rival was forced | 1,445 | 0 |
| A restore or forced quorum loses at most the stated time | 237,091 | 0 |
| A role allows what the manual lists, and nothing more | 356 | 0 |
| A second charge moves nothing | 128 | 0 |
| A snapshot sums to zero, is fresh, and equals the feed | 147 | 0 |
| A token admits one node | 2 | 0 |
| An acknowledged write is in the ledger, with the right entries | 2,242,485 | 0 |
| An export equals the feed at its time | 62,724 | 0 |
| An import opens each account once | 8,000 | 0 |
| An order is declined beside a paused node, and beside a silent one unless that is declared gone | 3 | 0 |
| An uncontended debit is refused exactly when funds are short | 14,349 | 0 |
| An up_to payout that is sent again has its first amount, or is refused | 994 | 0 |
| At most one answer is not marked as a replay | 472,053 | 0 |
| Balance, pending, held and available are exact at rest | 10,843 | 0 |
| Balances are exact beyond 64 bits, in any currency and on internal accounts | 34,382 | 0 |
| Each exception is listed once, and stays closed with its first note | 562 | 0 |
| Every request settles and every node recovers | 46 | 0 |
| Every shard serves after can-stop says yes | 5 | 0 |
| Every transaction sums to zero | 2,279,430 | 0 |
| Facts in any order end in the formula's money | 5,424 | 0 |
| Facts that disagree move what the manual says | 205 | 0 |
| idempotency_key_expired comes only after its day, and is final | 26 | 0 |
| Input at a limit is taken, and beyond it is refused | 198 | 0 |
| No account is overdrawn, and pending money is not spent | 1,782,609 | 0 |
| No hold ends early, whatever the clocks do | 1,328 | 0 |
| No hold is captured after its expiry | 532 | 0 |
| No sound replica is accused of a wrong row | 100 | 0 |
| Nothing is applied twice, or after a refusal | 2,156,916 | 0 |
| Past balances and trial balances equal the feed | 319 | 0 |
| Pruning on S3 spares the window, backups and old history | 7 | 0 |
| Reconcile passes right books, and names each planted difference | 555 | 0 |
| Splits share refunds and disputes by the formula | 6,870 | 0 |
| Statements, lists and searches equal the feed | 621 | 0 |
| The Java client gives each call its own answer | 130,406 | 0 |
| The Python client's lists and feed equal the ledger | 10,109 | 0 |
| The TypeScript client's lists and feed equal the ledger | 10,083 | 0 |
| The feed is in order, and neither skips nor repeats | 1,135,786 | 0 |
| up_to moves exactly what is available | 3,072 | 0 |
| Verify and the audit find nothing | 38 | 0 |
| Without a majority, a request is refused as retryable after 3 s (measured to 3.5 s) | 60 | 0 |

| Find | State |
|---|---|
| `export balances` never ended for an evicted time | [Mended](bugs/old-pages-never-finish.md), and the seed passes |
| A slight lowering of a converted dispute counted twice, in 10 of 745 stories. `reconcile` left 90 of 455 right ones undecided | Mended in c8e2b4ce |
| A dispute whose events shared a second across the upgrade had the wrong money, in 7 of 800 stories | Mended in fb44c2b1 |
| The steps after a rival's forced quorum [could pay an order under two keys](bugs/lost-refusal-hides-a-payment.md) | The manual has a further step, which the check now takes |
| By reading: a sole source's failed check was never repeated, and a sweep could give an old event to a later payment | Mended in 5819427e and d8d3d098 |
| Beside other debits, an `up_to` payout moved 3% of its amount from a rich account | The manual allows it |

**The three scenarios that the first check had eased.**

| Easing | Verdict |
|---|---|
| Stripe's history left after 15 s, and not 3 s | It softened a real fault, the slow reads of old history. Undone |
| The upgrade carried 600 payments a second, and not 2,000 | Needless, since 2,000 passed twice on three cores. Undone |
| The peak had the cores to itself until it was verified | Right for the load, which is otherwise no peak. `verify` shares them again, with its first limit. It also passed on three cores, at 14,574 a second |

Stripe's load also withdraws money after a win again.

**Runs that failed through the scripts.** One declared paused nodes gone, which the command rightly refuses. One did not clear the set-aside files as `status` asks. One used streams on 0.3.0.
Two checks demanded more than the manual, and were changed after they failed, with no second reviewer. One wanted the whole amount of an `up_to` payout beside other debits. The other wanted a dispute that 0.5.0 had listed to be mended before its events were sent again.

**Not checked:**

- Faults: torn sectors, a machine put back with its memory, clocks set back during a full stop, parted orders, a wrong row on a sole source, quorums that an older release forced, and more than ten nodes or one machine.
- Rules: events that are listed days late, cut CSV files, the exceptions `unfollowed`, `pending_too_long`, `healing_gap` and `stranded_slots`, and the limits on connections, bodies and one payment's facts.
- The order of service under overload, gateways, idle nodes' leases, and the console.
- The real Stripe and the real S3. Eviction and expiry ran with times of seconds.

## The first release check of 0.6.0

A model that wrote none of the product made this check, with a new recorder and checker that are outside the repository. The checker's model of the money comes from the manual.
Each scenario runs real processes in a network namespace of its own, where a cut drops packets. Some callers contend for nearly empty accounts, and their answers are bounded by the feed's order.
Others have accounts of their own, so each of their answers has one right value.

**At 7152f7c9, every checked promise held over 1,455,331 payments.** That took 392 s on eight cores. The same check had passed at the candidate, 80a84682, with other seeds and 1,589,412 payments.

| Scenario | What happens | Payments a second |
|---|---|---|
| The peak | Three nodes with TLS are killed, paused and cut off, and one gets an old or empty disk. A third of the payments go to one merchant | 23,352 |
| Growth | Nine nodes lose whole zones, replace a node, grow to ten and add shards, while history leaves for S3 | 616 |
| Stripe | Five replicas lose two at a time, under pushed, thin and dropped events. The TypeScript and Python clients pay and read. The books are then reconciled | 154 |
| Upgrade | A loaded 0.5.0 is upgraded one node at a time, with a step back. It evicts, is destroyed, and is restored from S3. All but the refused requests are sent again | 475 |
| Overlapping faults | They include a wrong clock and a slow disk. The cluster is destroyed as it adds shards, and is restored | 371 |
| Forced quorum | One cell of two loses its majority, and with it an eviction, behind an S3 that fails 3% of its calls | 248 |
| Five smaller ones | Damaged S3 objects; pruning over ten days of a moved clock; keys that last 14 s; a dispute's events in every order; and the control | |

| Promise | Checked | Broken |
|---|---|---|
| An acknowledged write is in the ledger, with the right entries | 1,538,977 | 0 |
| Nothing is applied twice, or after a refusal | 1,488,619 | 0 |
| A key keeps its answer | 235,385 | 0 |
| At most one answer is not marked as a replay | 205,632 | 0 |
| A key refuses another body | 1,698 | 0 |
| A short-lived key keeps its answer until its retention ends | 30,794 | 0 |
| A key pays again only after that, and then names no payment | 647 | 0 |
| Every transaction sums to zero | 1,539,382 | 0 |
| A snapshot sums to zero, is fresh, and equals the feed | 86 | 0 |
| No account is overdrawn, and pending money is not spent | 1,082,268 | 0 |
| A refusal is recorded, and has a code that the load can cause | 10,434 | 0 |
| A debit with no rival is refused exactly when funds are short | 11,199 | 0 |
| A contended `insufficient_funds` is true | 2,257 | 0 |
| A balance holds all that was acknowledged, and nothing unsent | 30,489 | 0 |
| `balance`, `pending`, `held` and `available` are exact at rest | 7,944 | 0 |
| `up_to` moves exactly what is available | 2,249 | 0 |
| A block binds every later debit | 941 | 0 |
| A hold ends once, and a refund or reversal happens once | 8,553 | 0 |
| No capture that was sent after a hold's expiry succeeds | 35 | 0 |
| A notification is accepted early, late or twice | 25,458 | 0 |
| Facts in any order end in the formula's money | 4,465 | 0 |
| Splits share refunds and disputes by the formula | 4,872 | 0 |
| A look-up is fresh, and never goes back | 17,488 | 0 |
| A payment ends with what Stripe booked | 697 pushed, 336 healed and 115 thin, of which 437 are of connected accounts | 0 |
| A withdrawal after a win is followed or listed | 30 orders | 0 |
| `reconcile` passes right books, and names each planted difference | 63, on 2,529 rows | 0 |
| The feed is in order, and neither skips nor repeats | 614,005 | 0 |
| Statements, lists and searches equal the feed | 407 | 0 |
| Past balances and trial balances equal the feed | 224 | 0 |
| The clients' lists and feeds equal the ledger | 15,653 records and lists in TypeScript, and 15,654 in Python | 0 |
| A restore or forced quorum keeps every answer from before the stated time | 82,596. Another 4,325 payments were lost, and were made again once | 0 |
| A cursor gets 400 exactly if its pages were lost | 5 | 0 |
| A damaged or missing S3 object is named, and gives no wrong answer | 298, with 9 objects | 0 |
| Pruning on S3 spares the window, a backup and old history | 7, with 18 objects pruned | 0 |
| A token admits one node | 2 | 0 |
| Every shard serves after `can-stop` says yes | 5 | 0 |
| A new API key works on any node, and a revoked one on none | 45 | 0 |
| Every request settles, and no node exits | 25 | 0 |
| `verify` and the audit find nothing | 18 | 0 |

**The control.** Each run of the check plants 13 errors in a good record, one at a time, such as a lost payment, a repeated one, a stale read and a cent moved between splits.
All 13 were reported under their own promises. The first control missed a false refusal, since the checker had no time for an account's opening. It now has.

**Single runs on other commits.** At 5f89abf8, a partition of 30 s at the peak left 752,852 requests unknown. They had all settled about 20 s after it ended, despite a kill, and each paid once.
At the same commit a cluster was destroyed under Stripe's events, and healing alone brought all 861 payments to what Stripe had booked.
At 80a84682, ten further runs held: five forced quorums, three of overlapping faults, and an upgrade and a growth at 3,000 payments a second. An eleventh is the last row below.

| Find | State |
|---|---|
| `reconcile` failed the right report of a dispute that was won twice, in 4 of its events' 24 orders. The money was right | Mended in 69d3db04. All orders pass |
| A node computed the TLS handshakes of callers that had left, at several milliseconds each. After 3,000, a new caller waited 10 s, and a caller that redialled after 2 s never settled. This is probably why the earlier run with TLS did not | Mended in c5d5a40e. That caller settled in one further run. A handshake had cost 6-8 ms of CPU, and 10-22 ms on a new node |
| `verify --history` named only the first damaged object of a shard | Mended in ab1f1211, and rechecked |
| `restore` exits with 0 though some old history is damaged, and said so only at the top of its output | Since ab1f1211 the manual says that it exits with 0 |
| `reconcile` takes 18-57 s for at most 3,000 rows of Stripe's scenario, whose history is in several small volumes. Three at once on crowded cores gave no verdict. 55,000 rows that were evicted together take 7 s | [Fixed](bugs/old-pages-never-finish.md) |
| Ten nodes at 3,000 payments a second, which shared eight cores with two other clusters, had moved 2,389 of 5,461 slots after 200 s. **That run failed,** and its feed was not read | **Open,** and a [known wait](../docs/known-issues.md#requests-that-wait). With the cores to itself, the growth took about a minute |

Other runs failed through the scripts:

- The first whole check, at 68be2ac5, shared its five cores with builds. Five scenarios ran out of time or never began, and one `verify` passed its two minutes. The peak now has the cores to itself until it has been verified.
  The upgrade's load was lowered from 2,000 to 600 a second, and Stripe's history leaves after 15 s where it left after 3 s. The two runs that passed had eight cores.
- The checker demanded `recorded` of 0.5.0, which lacks it. One run took the key that a forced quorum printed, though `root` had stayed on. Three more ended early on mistakes in their steps.
- The run that restored under Stripe raised ten alarms. Its stand-in had left a bank debit unfinished, and it looked for lost payments under their old ids in the output of `reconcile`.
- The load no longer withdraws a dispute's money after a win, since that is a [known issue](../docs/known-issues.md). The scripted case demands its exception.

Its rerun at c6f53b81 failed in seed 219044, where `reconcile` twice gave no verdict.

## Results for 0.3.0

Every run of the unaltered ledger is listed, and none broke a promise. No fault in the ledger was found; the one finding
was the check's own [blind spot](#planted-bugs). The last product change is in 8681f1a, and differs from 4ccfff7 only above 32 leaders.

**On one machine.** Nodes and clients shared the given cores of a busy 32-core machine, and each node was told how many it
had. With one or two, a leader has a spare follower. Runs had every default fault unless the table says otherwise: 26, and 27
from 852c9df. *Lowered* is a copy that relays from 4 nodes and sweeps from 2 parts. Counters in three such runs, and in the first with
26 shards, showed thousands of sweeps, invitations, merged appends and heartbeats riding on appends; the lowered ones also relayed.

| Commit | Seed | Nodes, shards | Payments, races a second | Cores: in all, a node | Requests | Longest wait, s |
|---|---|---|---|---|---|---|
| e09a8f1 | 1664363942 | 3, 4 | 300, 100 | 3, 1 | 965,155 | 16 |
| e09a8f1, lowered | 760854706 | 6, 4 | 150, 60 | 4, 2 | 706,262 | 42 |
| e09a8f1 | 1288947382 | 4, 26 | 200, 80 | 4, 2 | 910,755 | 19 |
| 764573d, lowered | 998575024, eight kinds of fault | 9, 4 | 150, 60 | 4, 1 | 347,706 | 3 |
| 267194b | 1106326118 | 3, 4 | 2,500, 200 | 4, 2 | 4,543,341 | 72 |
| 267194b | 192445181, six kinds, with repeated jumps of all clocks | 3, 4 | 500, 300 | 3, 2 | 931,551 | 6 |
| 267194b | 679657500 | 3, 4 | 1,000, 150 | 3, 4 | 2,605,670 | 79 |
| 267194b | 2071511958 | 5, 7 | 300, 100 | 4, 1 | 1,238,073 | 68 |
| 267194b, lowered | 1819704443 | 7, 3 | 150, 60 | 4, 2 | 630,779 | 28 |
| 267194b | 1570104675, only `partition-reads` | 3, 4 | 1,000, 150 | 7, 2 | 439,045 | 1 |
| 852c9df | 1437622927 | 3, 4 | 500, 150 | 4, 1 | 1,243,202 | 26 |
| 852c9df | 1839216415 | 4, 26 | 200, 80 | 4, 2 | 1,387,107 | 40 |
| 852c9df | 950349537 | 3, 1 | 100, 200 | 3, 1 | 822,501 | 21 |
| a6b238a | 1212238704 | 3, 4 | 400, 150 | 3, 1 | 1,550,554 | 26 |
| a6b238a | 78344443, seven kinds, with repeated growth | 5, 5 | 1,500, 150 | 7, 3 | 3,542,609 | 16 |
| 4eb21c8 | 782042297 | 3, 4 | 400, 150 | 3, 2 | 1,420,857 | 25 |
| 4eb21c8, lowered | 276740635 | 9, 6 | 200, 80 | 7, 1 | 968,456 | 33 |
| 64967df | 1452539791 | 3, 4 | 500, 150 | 3, 1 | 1,626,107 | 31 |
| 64967df | 1523102801 | 4, 26 | 200, 80 | 5, 2 | 1,079,343 | 28 |
| 4ccfff7 | 816109179 | 3, 4 | 500, 150 | 3, 1 | 1,623,269 | 41 |
| 4ccfff7 | 1156435740 | 4, 26 | 200, 80 | 5, 2 | 1,078,489 | 40 |
| 4ccfff7, lowered | 558459843 | 9, 6 | 200, 80 | 6, 1 | 995,532 | 30 |
| 8681f1a | 1182978021, the retry storm | 3, 6 | 15,000, 150 | 14, 4 | 7,375,407 | 30 |

**With throwaway scripts.**

| Trial | Commits | Result |
|---|---|---|
| Retries across `force-quorum`, six runs: on one cell, on both in turn, and with a kill just after | e09a8f1 (three), 267194b, 64967df (two) | Of 9,700-21,700 acknowledged writes the force lost 581-2,873, as it may. After every key was sent again, each was in the feed once, no surviving answer had changed, and `verify` was clean. Under 0.2.0 the script found 499 applied twice |
| Reads at a deposed leader, 100 and 60 times | 267194b, 64967df | None of 10,816 answers was stale. With the faked quorum round, 212 of 2,626 were |
| Five replicas, two of them killed, paused or emptied at a time, under `chaos --against` | 852c9df, 64967df | Held, in 12 and 20 rounds |
| All nodes of 0.2.0 killed under load and started as 0.3.0, then four more faults | 852c9df | Held |
| A backup under load while slots moved and a node was paused | 852c9df | The restored cluster finished the move, passed `verify`, and had the same 10,675 balances |

**On separate machines.** [Another entry](earlier-figures.md#behaviour-under-faults) has the commands and totals. Power losses dropped
unsynced writes.

- Three one-core nodes with four shards (seed 210362039, 2,144,905 requests): a power loss on one; a full partition for 10 s; a one-way
  partition for 8 s; a pause of 6 s; a power loss on all; a machine destroyed, and replaced 37 s later by an empty one.
  After all lost power, the shards had leaders in about 23 s. The nodes' cores were full, so the backlog took about a minute more.
- 48 one-core nodes without TLS (seed 1341115726, 2,510,296 requests): power losses on the sweeper and on a leader; pauses of a relay
  and of a zone; a zone cut off for 12 s, and one way for 8 s; four spare nodes cut off from one zone; two shards added, with a power
  loss on a zone 10 s later; a power loss on all.

Not tried under faults: more than one sweeper, a sweeper that is full, and a key's expiry on real processes.

## Results for 0.2.0

**On one machine.** Every run is listed, apart from two short ones that tried out the new checks. Each had all 26 default
faults, except the storm. Nodes and clients shared the given cores of a busy 32-core machine. The longest waits come from
faults that take a majority away and from slow starts on few cores, so they are no measure of failover. From d6a0fd7 to
73cf75d only tests and docs changed, and after that only the routing of large clusters.

| Commit | Seed | Nodes, shards | Payments, races a second | Cores | Requests | Longest wait, s | Result |
|---|---|---|---|---|---|---|---|
| 4f28cc8 | 1547314552 | 3, 3 | 20, 30 | 2, beside builds | 307,587 | 29 | **Failed to recover:** the stranded follower above. No wrong answer |
| 46d7535 | 1574942361 | 3, 4 | 300, 150 | 4 | 1,388,063 | 35 | Held |
| 46d7535 | 80916068 | 6, 9 | 150, 80 | 5 | 780,421 | 41 | Held |
| d6a0fd7 | 1202442032, which failed twice in 0.1.0 | 3, 4 | 300, 300 | 8 | 1,159,876 | 22 | Held |
| d6a0fd7 | 1798935160 | 9, 9 | 300, 100 | 9 | 988,156 | 19 | Held |
| 73cf75d | 1683392946 | 3, 4 | 1,000, 150 | 10 | 1,659,853 | 12 | Held |
| 73cf75d | 1202442032 | 3, 4 | 300, 300 | 4 | 1,485,350 | 73 | Held |
| 73cf75d | 1080553896 | 9, 9 | 150, 60 | 5 | 1,076,219 | 57 | Held |
| 73cf75d | 2086700933, the retry storm: 753,313 unknown payments, answered 7.0 s after the heal | 3, 6 | 25,000, 150 | 21 | 10,875,662 | 30 | Held |
| 73cf75d | 1641151936 | 3, 4 | 4,000, 300 | 8 | 6,290,171 | 28 | Held |
| 73cf75d | 1043486293 | 5, 7 | 500, 150 | 7 | 1,593,763 | 37 | Held |
| afb7650 | 1055661553 | 3, 4 | 500, 150 | 7 | 1,273,427 | 14 | Held |
| afb7650, with the grid from 4 nodes and sweeps from 2 parts | 18626799 | 9, 9 | 150, 60 | 8 | 705,711 | 26 | Held |

The later runs do not show that the stranded follower is cured, since they may never have met its race. Its own test does:
it failed four times in four without the fix.

**On separate machines, at 0997517.** Three 8-core nodes without TLS, and a fourth machine for `chaos --against --seconds 290
--rate 3000` (seed 598377674). The faults, in order: a power loss that dropped unsynced writes on one node, where each node
normally leads a shard; a full partition for 10 s; a one-way partition for 8 s; a pause of 6 s; a power loss on all three
within 1.6 s; and a machine destroyed, and replaced 40 s later by one with an empty disk. Every promise held over 4,693,947
requests and 921,477 payments, and the longest wait was 13 s. At the end all replicas had caught up, and each node led a shard.

## Results for 0.1.0

During development, two runs of every fault failed on the slot moves above, and nine later ones held, with no wrong answer in any.

**Separate machines, at 76e2c7d.** Three 4-core nodes with TLS took 732,342 payments at 3,000/s through a power loss on one
node, two on all, a full and a one-way partition, clocks set a year each way, and a machine destroyed and replaced. Every
promise held. That commit stored its state in RocksDB.

**The final check, at 78bcb93, on one machine.** Each `chaos` run had all 25 default faults.

| Run | Result |
|---|---|
| Seed 1202442032, 300 payments and 300 races a second, at low priority with a load average up to 146 on 32 cores | **Failed to recover in time.** 1,716 requests had no answer 90 s after the last fault, so the feed was not read and only the keys were checked. No key had two results |
| The same seed at normal priority, as the machine grew quieter | Held |
| Seed 234572510, default load, at low priority beside the first | Held, but one payment waited 277 s |
| Seed 1266811552, five nodes and seven shards | Held |
| The contract probes, the 400 days, five replicas, and backup with restore | Held |

The second run does not cancel the failure. Its two causes are in [backlog](backlog.md).

**The failed seed again, at e16adc3, beside a full build.** It stalled in `add-shard`, for another reason. The new shard had
its founder and was adding a second member when that node was killed. It came back behind its peer, so it would not vote,
and one of two is no majority. The other seven shards kept serving. Shards are now founded on all of their nodes at once.

A run with a new seed (749629684) at the same commit held all 15 checks over 1.7 million requests. Only reading that commit
found its [false refusal](sub-accounts.md#wrong-guesses).
