# Checking what the fault test had missed

## The problem

0.3.0 passed every run of [the fault test](independent-check.md), and yet it could lose acknowledged payments to a restored
machine or a stale order, and let a merchant pay out more than it had. There were three reasons. Some accidents need several
things to line up, and the test inflicted one fault at a time. One promise, that accepted debits were affordable together, had
no check. And healing, Stripe, API keys, restores and greedy callers were never exercised while nodes failed.

This work was done by an author who wrote none of the product, against the published contract. Product code was read to plant
bugs, to explain failures, and to see which fields of an event the adapter needs.

## Scripts or more random faults

| Option | For | Against |
|---|---|---|
| Add each accident as a random fault | The full traffic is there already | Five replicas, lost majorities and second clusters do not fit one long run. One loss spoils the checks of all that follows |
| Tests with their own assertions | Short | Each would restate "nothing was lost" in a weaker form |
| **Scripts whose history goes through the same checker** | A script only tells the story. Lost, doubled and stale results are found as in any run | A cluster for each, and real waits: 10 to 65 s a scenario |

These were weighed on paper. Scripts copy whole directories and know nothing of their contents. Consensus was replaced while
they were written, and they ran on both versions unchanged.

| Scenarios | 0.3.0 | The new core at 86e1913 | At 7a914af |
|---|---|---|---|
| The three restored machines, `copy-then-original`, `lost-nodes-return`, `stale-order` | Lost payments | Lost nothing | Held |
| `overtaken-order`, `order-in-old-copy` | Lost payments | **Lost payments** | Held |
| `rival-orders` | An account paid out twice | Held | Held |
| `copy-elsewhere`, `unwritable-disk` | A sound replica lost its vote | Held | Held |
| `clocks-ahead-at-restart` | The hold expired | The same; its fix came later | Held |
| `revoked-keys`, `restored-backup` | A revoked key paid out; resent requests got 404 | Held | Held |
| The other eight | Held | Lost nothing | Held |

The new core first let an order lapse after two minutes. But the whole accident fits in twenty seconds, and a node that starts
alone cannot know that the others went on. An order now binds the running process. In three scenarios at 86e1913, `verify` also
could not check a healthy cluster, because two of its comparisons chose the same time.

`rival-orders` held on 0.3.0 at first: the nodes woke about 50 ms apart, and one had finished before the other looked. With syncs
slowed to 300 ms on both, it failed at once. A scenario that has never failed shows little, which is so for those other eight.

## Affordable together

A loan keeps a balance above zero, so replaying balances sees nothing. The old check also asked that each debit found no debt at
some instant while it was open, but in a race every one of them could have come first.

Loans and repayments do not change balance less holds less debt. So take the debits answered by some time. One took effect last,
after all were sent, and at some instant from then on the account's credits, less the processor's debits, must cover them all.
Credits count from the earliest that they could have come, and the processor's debits from the latest. That is one pass over an
account's debits, with no search.

The check needed a race to reach it. A new merchant keeps 500, and 40 payouts of 100 meet ten failures that each come twice. On
0.3.0 it failed in the first run, of 20 s, for one merchant, which had spent 1,200. No other check noticed.

## Planted bugs

Each was switched on alone in a copy of 8e4656a, for a run of about ten seconds with pauses as the only fault.

| Bug | Failed checks |
|---|---|
| A debit ignores the account's debt | No overdraft (2) |
| The home refuses without gathering | True refusals (212) |
| A hold can be captured after it expires | Holds (5). A first version left a second guard in place, and so was no bug |
| A transfer can be reversed twice | Holds and reversals (37) |
| A snapshot's time is 50 ms old | Snapshots (98), fresh reads (3) |
| The last fact wins | Facts (221), and five more |
| An excess is not listed | Exceptions (35) |
| Healing reads only a window's first page | Healing (80) |
| A statement's cursor skips rows of the same time | **Missed.** Few statements took two pages. With batches to one merchant and pages of one to three rows: lists (10) |

## Wrong guesses

- Revocations first shared the payments' connections. One takes about two seconds, which is the clients' timeout, so every fault
  seemed to cost payments two seconds. They now have connections of their own.
- Reads began to show a hold's expiry before its record, and the model called that a wrong read. Allowing any expired hold to be
  missing from `held` would have been simpler, but would also have allowed its funds to return twice. The model adds a hold's
  amount only to those prefixes of the feed that hold its placing and not its end.
- Twice, on a machine that others shared, a node shut down in good order during a run, as if by SIGTERM. The fault test sends none
  in those faults, and later runs with many pauses did not repeat it. The cause was not found.

## The scenarios

| Scenario | What happens | What must hold |
|---|---|---|
| `restored-machine`, `restored-machines-of-five`, `restored-machine-clock-behind` | A minority is put back to snapshots with their witnesses. Another is behind, and the rest is down for 20 s | Nothing is acknowledged meanwhile |
| `old-disk-at-power-loss` | The same, after every machine has lost power | The same |
| `cloned-disk`, `two-empty-disks` | A node starts on a copy of a lagging peer's disk; two start with none | The same |
| `copy-then-original` | A copy stands in for a node, and then the original returns | The same |
| `swapped-disks` | The only two disks that hold some payments change places, and change back | Neither is wiped |
| `unwritable-disk` | A node can create no file while it flushes. Then another dies | It still has its vote |
| `copy-elsewhere`, `copy-started-twice` | An old copy of a node's directory starts beside the original | The copy is refused, and the original keeps its vote |
| `restart-beside-dead-node` | With one node dead, another pauses for a second and another restarts | Payments go on |
| `reboot-beside-dead-node` | With one node dead for 15 s, another pauses for 5.5 s and another reboots | The same |
| `benched-node-returns` | A node is cut off for 15 s, and is reached again after another has died | Nothing is acknowledged until the dead one is back |
| `forced-quorum` | Two nodes are lost. The order is cut off, given again, and repeated after the repair | The shards serve, and nothing is lost |
| `stale-order`, `overtaken-order`, `declined-order`, `order-in-old-copy` | An order is given on a stopped or a healthy node, or comes back in a snapshot | It does not fire later |
| `rival-orders` | Both survivors of five get the order at once | No account pays out twice |
| `lost-nodes-return` | Two nodes that were given up return together | They acknowledge nothing by themselves |
| `outdated-copy` | A node that missed a forced quorum gets an order, and the other shard remembers | The command and the status say what it lacks, and nothing is lost |
| `clocks-ahead-at-restart` | Every node restarts two hours ahead | A hold of one hour is still open |
| `revoked-keys` | An admin key is revoked while a node is paused, cut off or down | That node never accepts it |
| `restored-backup` | A backup taken under load is restored, and callers resend as [the manual](../docs/operating/backup.md#restoring) says | Old answers replay, the balances end the same, and old API keys are off |
| `destroyed-cluster` | Every node dies under load, and is restored from the archive. The old cluster then runs on beside the new | The same, with at most 10 s lost, and the new cluster's archive restores it |
| `destroyed-shards`, `destroyed-shards-after-eviction`, `outdated-copy-with-archive` | A shard loses every replica, or all but one that missed a forced quorum | It is forced from its archive, and nothing is lost |
