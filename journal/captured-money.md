# Confirming only what was captured

## The problem

A refund or a dispute implies that its charge collected something, but not how much. The ledger took such a notice as a
confirmation, and read a missing total as the whole payment. Three bugs had that cause, and two let a payout take money
that Stripe never collected. The ledger's own format already demanded a total for this reason.

## Options

None was timed, since each touches only events that come out of order.

| Option | Result |
|---|---|
| One more condition for each bug | Not built. It left a paid refund of a pending debit, a success with no total and a refund with no charge |
| Bind the charge, but keep the money pending until a total comes | Not built. Pending money follows from the stored state, so old payments would change with no entry. Nothing would fetch the total, or list the wait |
| **The adapter holds back whatever implies money until the charge has an outcome** | Chosen. It needs no new rule, so it works before `finalize`. Waiting, fetching and listing existed already |

An outcome is a captured total, or a failure. Three things need not wait, since they can confirm nothing more: a later
state of something that the ledger already has, a refund or dispute of a charge that its payment is bound to, and one with
no charge whose payment has no money left to confirm.

From cluster version 7 the shard enforces it too: a named charge with no total collects no card payment. That covers the
refund of a failed charge, which may overtake the failure on its way to the shard. The same rule for wallet payments was
tried and dropped. Their money is spendable at once, so it only made their refunds count later.

## Why the tests missed it

The random stories used wallet payments, whose money is never pending, and compared only the last balance. These bugs end
with the right balance. The simulations send the ledger finished notices, each with its total, since they have no threads
on which to run the adapter.

`StripeOrdersTest` now plays card payments, carts and holds through the real adapter, with requests, edited labels and
expiring keys, in four orders each. A payout follows every step. Without the fixes, each of its two runs failed within
three stories. With them, a longer run first failed at story 240, where the ledger was right: a recorded release had taken
the room of a true refund, which was refused. The story's caller now tries that again.
