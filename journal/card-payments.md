# Card payments

Tried as a marketplace would use it, 0.5.0 needed an invented customer with endless credit for each card. A merchant was paid out 48.50 on a card that then declined, a refund after
the nightly payout got 402, and a cart could not have two sellers. [Card payments](../docs/using/checkout.md) has the rules that answer that. The counts of states below come from
prototypes, which were small models searched exhaustively before any code was written.

## Pending money

| Option | Result in the prototype |
|---|---|
| Pending money gives rights, and a payout checks it | Unconfirmed money was paid out |
| Count it like a hold, or subtract it from the refusal bound at either read | A 402 was false, or could never be proved on a busy merchant |
| Read it in a sweep of its own | A wrong `available` within 357 states |
| Let a part retire with it | A confirmation has no entries, so nothing reopened the part |
| Let a caller's refund confirm the payment | Unconfirmed money was paid out |
| A sum of its own beside confirmed money, read with it | Chosen. Spending held for 1.8 million states, refusals for 6.4 million and reads for 7.9 million |

So the confirmation is the credit, as far as rights are concerned, and the protocol of gathers did not change.

## Splits

Five readings of "in proportion" gave different cents on 7,414 of 10,000 carts. With the largest remainder, one more cent of refund could give a seller a cent back, which can fail
for no reason that the seller can see. Dividing each change by itself made the result depend on the order of the facts. The Sainte-Laguë rule, applied afresh to the total, has neither fault.

## Blocking

Telling every part of a block needs epochs, and waits for a shard that is down. Keeping the status on the home alone needs only that each refusable debit passes it, even one that needs no rights.

The prototype moved an update's result with its account's slot, since a retry that follows the slot would otherwise apply an old block again. We left the result where it was made.
The shard that the claim names answers a retry if it has the result. If it has none and is no longer the home, it says so, and the claim is redirected.
That keeps the format of a move as it was, and a key's result is still found through its claim alone.

## The trial balance

Gross sums by kind and currency could be kept by each posting. That puts more work in every payment, and gives no sums for a past time or for what was written before the upgrade.
Instead the janitor sums the journal in pages of 8,192 records and logs the totals. A request reads the last totals before its time and the records since. The first pass also indexes old charges.

## How it was checked

The model judged 120 seeds of bare shards and 90 of whole nodes with card stories, half of those with lost quorums. Four bugs were planted, and each ran on 40 bare seeds.

| Planted bug | Seeds that failed | Otherwise caught by |
|---|---|---|
| Pending money gives rights | 20 | |
| `up_to` moves less without a gather | 6 | |
| A debit away from the home does not ask for the status | 0 | `BlockingTest` |
| The refusal bound counts a failed card as a credit and a debit | 0 | `PendingMoneyTest` |

Seeds from 3,000,000,000 and `chaos` also judge searches by reference and charge, trial balances, internal accounts and statements that go newest first. In those seeds, card payments wait for an upgrade to be
finalized, and history leaves the nodes. 300 of them passed, and so did 150 more that all had an upgrade, and 400 with lost quorums. The model does not send `GET /v1/keys` or `allow_negative`,
which have only scripted tests. Charges that name a hold begin with seed 70,000,000,000.

Seeds from 10,000,000,000 add charges in the ledger's own notices and [disputes that are lowered](whole-dispute-reports.md). In `chaos` they also send permitted and forbidden writes with a `payments` key, singly, in batches and as replays.
The simulations have no HTTP, so they judge only that such a key keeps its role on every node. The stories found no bug in the ledger. They found two in the test: the model forgot that a refund ends with the failed charge that carried it out,
and [a story outwaited a short window](loosened-tests.md#early-charges-and-short-windows). On the final rules, 200 seeds of whole nodes, 200 with lost quorums and 3,000 of bare shards passed, and so did two short runs of `chaos`.

| Planted bug | New bare seeds that failed, of 40 | Earlier seeds that failed, of 40 |
|---|---|---|
| Of two charges, the one that captured more is bound, and not the one with more left | 10 | 0 |
| A success with no charge confirms all of a partly captured card payment | 9 | 0 |
| A lowered dispute keeps its largest amount | 2 | 0 |

`ChaosTest` caught a fourth, which let a `payments` key give a customer credit.

On three cores that other work shared, `chaos --rate 300 --races 60 --customers 2000 --warm-up 15 --faults kill,partition,add-shard,power-loss,cut-requests` **failed** twice, because adding a shard took over 120 s.
No answer was wrong. With the second run's seed, 1938709306, it just finished in a third run. On three other cores and without these new reads, it took 66 s and every promise held.
So either the shared cores or the searches slow a growth. They are sent at a fixed rate, and in the first run three in four timed out. The two causes were not told apart.

`MarketplaceTest` ran once with `-Dmarketplace.sales=1000000`, on four cores of a busy machine, where the sales took 279 s. It had 150,139 carts, 99,738 captures, 19,896 refunds after payouts, 47,896 disputes' fees and 1,839 payouts.
The processor did all its mischief, and a node was down for ten of the thirty days. The processor's account equalled its report, no merchant's confirmed money was ever negative, the trial balance closed, and the feed gave every balance.
It passed again on 5f89abf8, on three shared cores, where the sales took 319 s. That month had 149,551 carts, 100,266 captures, 20,132 refunds after payouts, 47,893 disputes' fees and 1,836 payouts.

The test of generated clients found that a stock Java client sends `splits: []` with every payment, so that now counts as absent beside `fee`.

## What it costs

The benchmark machine ran the standard mix through the Java client at 100,000 payments a second, with 100,000 customers, for three alternating runs. The baseline was the same code with this feature reverted.
Each figure is the last step's, of 8 s for the mix and 5 s for cards. Other work disturbed the first run of each.

| | Payments a second | CPU of all nodes for a payment, µs | p99, ms |
|---|---|---|---|
| The mix, before | 91,600, 99,900, 99,900 | 100.0, 108.1, 103.0 | 1,453, 35, 22 |
| The mix, after | 98,900, 99,900, 100,000 | 104.0, 111.5, 108.8 | 403, 28, 28 |
| The mix with `--cards` | 70,700, 80,900, 83,200 | 133.9, 105.0, 101.8 | 3,725, 1,963, 1,779 |

So the mix costs 3 to 6% more CPU, which **misses** the goal of 3%. In a profile on another machine, the trial balance's sums were about 1% of the samples. The rest was not found.
Those ranges overlap, and the feature can no longer be reverted for a better comparison. In a later profile of the mix at 6,000 a second, without the compiler's threads, the sums had 0.5% of 21,000 samples.
All of the general path for facts, which cards widened but did not add, had 1.9%. That suggests under 3%, but a profile cannot see the checks that are spread through each posting.

We expected a card payment to be faster than a wallet's, since it takes one step, but it did not keep up. A wallet's payment and its success are read where they lie in the log, while a card's are decoded and take the general path.
In the profile, applying entries rose from 26% of the samples to 40%, and half of that rise or more was the confirmation.

The general path was then made cheaper, which serves refunds and Stripe's notices too. A fact that moves no money no longer computes entries, legs are compared without a map, and a payment's totals are
worked out once. These are three alternating runs of `bench --client --customers 100000 --flat-out --warm-up 30 --seconds 10` on 32 cores. The host was busy during the first two.

| | Payments a second | CPU of all nodes for a payment, µs | p99, ms |
|---|---|---|---|
| `--cards`, before | 86,000, 76,300, 88,800 | 141, 155, 134 | 445, 277, 358 |
| `--cards`, after | 95,400, 96,500, 110,500 | 130, 127, 118 | 306, 288, 269 |
| The mix, after | 162,100, 239,200, 242,300 | 77, 66, 67 | 141, 97, 91 |

A card payment still costs nearly twice a wallet's. We had blamed the client's stream, but in profiles on three cores the gap was in applying entries: 46 µs on three replicas, against 17.
Short forms in the log and the journal would close it, at the price of a second path through the shard, the audit and the sums. They were not built.
