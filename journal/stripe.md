# Following Stripe's money

## The problem

The first adapter read each event alone, guessed from its name and status, and trusted its metadata. Reading it against
Stripe's documentation gave eleven ways to end with the wrong money. The tests for them were written first: 31 of 48
failed against that adapter, and so did the first story of both random runs.

Three of the cases cannot be decided from one event at all:

- A refund names its charge and not its payment.
- A capture under an older API version makes a refund of the uncaptured rest, which looks like any other. The event's
  `api_version` is the endpoint's, and says nothing of the capture's.
- `captured` stays false between several captures, so it does not mean that nothing was captured.

## Options

None was measured. The costs are by arithmetic.

| Option | Cost | Why not |
|---|---|---|
| Fetch the charge for every event, and apply its present state | One read at Stripe for each event, of 25 a second | It needs an API key, and an outage at Stripe stops every webhook. The present state does not show which refund was a release |
| An index from charge to payment, inside the ledger | A row for each charge, a table, and its part in moving slots | It does not hold a refund that comes before its charge, so without an API key the result would depend on the order |
| **A file for each charge, in a register** | A read and a write for each event that says something new | Chosen |

Registers never move with slots, so the number of shards that hold files is fixed when the first is written. That is a
poor spread for a ledger that grows a hundredfold, but Stripe allows an account 100 requests a second. In return the
ledger's state machine knows nothing of Stripe's quirks, and they can be mended without a new version of its rules.

Files have since [moved into their payments' rows](charge-files.md). The earlier choice, in [healing.md](healing.md), was to store nothing and ask Stripe. It is what made 120 refunds cost
20,000 requests.

## Telling a release from a refund

In order: the balance transaction's `reporting_category`; the same API request as the capture; what the capture's event
says was refunded by it. With none of these the refund waits, as an exception. Counting the release as a refund of a
charge of the whole amount, as Stripe's own books do, gives the same money, but leaves the merchant with too much for as
long as the release's event is missing.

It is not known whether a live `charge.captured` event already shows the release in `amount_refunded`. That is why it is
the last of the three.

## What is ignored

A charge that names no payment used to be ignored, as some other system's. But a forgotten label looks the same, so it is
now an exception, and an account that is really shared says so. An exception for a refund that waits is listed at once
and withdrawn when its charge comes. Listing it only after a delay would be quieter, but needs a sweep over the files.

From cluster version 8, what waits for an unlabelled charge is [picked up by the notification that names it](early-stripe-events.md).

## Connected accounts

Refusing every connected account's charge that names only a key is the only rule that can never move the wrong payment.
It also stops every platform that followed 0.3.0's manual, so at first such a charge was followed if its amount was the
payment's and nobody better had spoken. That was wrong: two shops that number their orders alike also share prices, and the
stranger's refund then emptied the merchant. It was also the only rule that depended on the order of events. Now a key counts
only from the platform and from accounts that the operator lists. A platform that has not listed its accounts sees exceptions,
and loses nothing.

## What the random stories found

They passed at first, and failed at story 3,809 of a longer run. A release and two refunds all had one amount, and the
release's event came last. When the first refund failed, the second was taken for the release and was voided, which the
ledger cannot undo. That order had been thought of, and dismissed as too unlikely. A refund that has been counted is now
voided only if no other is known to be older.

After that, 6,750 stories passed. With real processes and a stand-in that allows 25 requests a second, 120 refunds of 120
charges that the ledger had never heard of were healed in 20 s, with 123 requests. An idle node made 2 requests in the
40 s after a restart. Each was one run.

## Leads that were no bugs

- A charge that is captured after its hold has expired is only listed. The hold's funds are free by then, and its capture was refused, so there is no payment to follow.
- Healing with clocks that are ahead, and a list with no `Date`, misses nothing once they are set right (`HealerTest.clocksThatWereAheadMissNothingOnceTheyAreSetRight`).
