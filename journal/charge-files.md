# Where a Stripe charge's file lies

## The problem

The adapter keeps [a file for each charge](stripe.md), so that events mean the same in any order. Files lay in registers, which compete with accounts for memory and can never leave with
their payment's history. At 120 B each, that is 260 GB a day at the peak. A first event also made six calls to the shards, and on six busy cores the webhook
[took 4,000 to 4,900 events a second](path-of-the-mix.md#bulk-reads-and-stripe).

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| Move the file's logic into the state machine | Its rules ask Stripe in mid-course, and each mended quirk would need a new version of the rules, with the old one kept for replay |
| Keep only the payment's own summary of the charge | A refund that comes before its charge has no payment to wait in, and telling a release from a refund needs more than the summary |
| Trust a label that is an id, with no index | A charge that is relabelled would confirm two payments, and release pending money that nobody collected |
| **An opaque row among the payment's, and an index** | Chosen |

So the money has one lifecycle, in the ledger, for every processor. The adapter is still more than a translator of single events, since it remembers what it needs to translate them.
An event still needs its charge's shard. `OpenFileTest.aRelabelledChargeConfirmsNoSecondPaymentWhileItsIndexIsDown` shows what that buys.

## The rules in 0.6.0

- A charge's row in the table `CHARGES` holds its file until its payment is known. After that it holds that payment's id, in under 28 B. A file of 0.5.0 leaves its register at the charge's next event.
- Setting that row decides the move. It [keeps for good](bugs/charge-file-forgets-what-waited.md) any file that it held, so a node may die at any step. Such a row has about 150 B.
- One command saves the file and applies its notices. A notice that needs another shard's rights is then delivered by itself.
- A file stays with its first payment, or with a card's hold, and is archived with it.
- If a forced quorum loses the file, the index still gives the payment, and all that came before the move. The rest must come from events that are sent again or healed. Before, a file on another shard could repeat it.
- If a forced quorum takes the index back, and the charge's row gathers refunds again, the file stays in the index. The older one among the payment's rows lacks them.
- The index does not move with slots, and stays on the nodes.

## What the adapter still decides

We sorted the adapter's rules by one question: would another processor need it too? Those that would are now the ledger's, from cluster version 6.

| Rule | Where it is | Why |
|---|---|---|
| The order of a dispute's reports, and [its money after a win](whole-dispute-reports.md) | The ledger | |
| Whether a dismissal ends a dispute, or only an inquiry | The ledger | The file decided by what it had heard so far. So a dispute that was opened, prevented and opened again ended as open or as lost, by the order of its events |
| What a failed charge had paid out | The ledger | The manual promised that exception for every processor, and only Stripe's charges got it. It is now listed in the notice's own commit, and the model expects it |
| Which payment a charge belongs to | The adapter | That is the index. From version 8, [a key's shard decides](moving-a-charge.md) whether a charge may leave it |
| Whether a refund only released an authorisation, and so which refunds wait | The adapter | It is a reading of Stripe's older format, which needs the capture's event |
| Which events are missing, and which refunds have come back | The adapter | It asks Stripe |

So a dispute's event is translated by itself, and the simulations use that translation in place of an imitation. What 0.5.0 did in its place is in `OldDisputes`, and goes when upgrades from that release do.
A payout that a file listed before the upgrade stays the file's, or a closed exception would come back under a new id. One that 0.4.0 had kept from the ledger is listed by both after its charge's next event, with the same refund's id. The adapter **still has a memory**, and is no smaller.

## Measured

`payledger bench --client --customers 100000 --cards --stripe --rate 25000 --warm-up 40 --seconds 20` ran with three nodes on 32 cores. Each success is two racing events, of 3.1 and 1.8 KB, so that is
51,000 events a second. "Before" is the same code with the old adapter, and without [the cheaper confirmation](card-payments.md#what-it-costs). The two changes were not timed apart. Every answer and balance was right.

| Run | Waiting for the host's CPUs, s | Notifications, p50 and p99, ms | Payments' p99, ms | Nodes' CPU for a payment, µs |
|---|---|---|---|---|
| Before, 1 | 159 | 4,330 and 5,259 | 165 | 726 |
| After, 1 | 766 | 9,568 and 25,231 | 212 | 631 |
| Before, 2 | 164 | 4,919 and 9,814 | 165 | 687 |
| After, 2 | 386 | 2,048 and 4,354 | 244 | 627 |
| Before, 3 | 3 | 293 and 558 | 103 | 782 |
| After, 3 | 11 | 102 and 174 | 46 | 781 |

The waits cover other loads in the same run too. The peak was carried within 50 ms only in the one run on a quiet host, so there is no room to spare, and the ranges prove no gain.

We guessed that the calls to the shards were most of an event's cost, but cutting them changed little. In a profile on three cores, applying the notices took 9% of the samples, the adapter 9%,
the scheduler of its virtual threads 5%, and the signature and JSON 4%. Not tried: reading the index and the file at once, and following an event without leaving its loop.
