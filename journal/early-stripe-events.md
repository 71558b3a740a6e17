# Refunds and disputes that come before their charge is named

## The problem

An unlabelled charge belongs to the payment that a notification in the ledger's own format has told of it. Its earlier refunds and disputes waited in its file,
but the notification [did not look there](bugs/unlabelled-dispute-missed-a-known-charge.md), and freed their money.

## Options

| Option | Result |
|---|---|
| Healing reads such events again at four ages | It was [built earlier](trials/stripe-races/README.md). The money was free in between, it took refunds that an operator had booked, and 2,000 foreign refunds slowed a live look-up from 0.07 s to 3-7 s |
| Refuse the event until a payment is known | Not built. Another system's events would be refused for days, and Stripe disables such an endpoint |
| A task follows each shard's journal | Not built. The money would be free until it came |
| **The notification opens the charge's file** | Chosen |

We had dismissed the last for three reasons. A notification may wait under a key, where no adapter runs. It names no account. And it needs the index's shard. The first two are met below, and the third is the price.

## The rule

It holds from cluster version 8, for pushed and healed notifications that say a named charge has collected money.

- The notification looks at the file before it is delivered. What waits there goes to the payment first, so the money is never free. Stripe is asked only about a charge that has something waiting, and a payment to go to.
- It looks again afterwards, and an event searches again once it has saved. Each writes and then reads, so one sees the other.
- One more row of the index, under the charge's id alone, holds the connected accounts that have such a file, and the name in a notification that no search finds yet. If that is an unpaid key, the file's notices wait under it too. A label or a later notification by id replaces such a key.
- Before the file sends what waited, it withdraws those exceptions, and the shard says which were closed. Such a refund or dispute is never applied, since it may have been booked by hand. Its later states are listed.

## Measured

On three real nodes, one was stopped with SIGSTOP while it had 24 refunds in hand, and another took their notifications. Half a second after it woke, 0.7.0 had applied 0 of 216 refunds, and this change all 216. Each ran once, with an empty event list.

## Cost

On a node with a `stripe` section, a notification that names a charge makes four reads of the index, and two more if the charge has a file with a payment. It gets 503 while those shards are down. An unlabelled charge's refund makes a second search. None of this was timed.

A file holds 500 events at most, and is kept for good, as before. So is the new row, which is written only for an unlabelled charge with something waiting, or for a notification that itself waits. Letting them expire needs a way to delete rows of the index, which was not built.

## Later

The second look and the single name were replaced by [a rule for every order](stripe-in-any-order.md).
