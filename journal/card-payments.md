# Card payments

Tried as a marketplace would use it, 0.5.0 needed an invented customer with endless credit for each card. A merchant was paid out 48.50 on a card that then declined, a refund after
the nightly payout got 402, and a cart could not have two sellers. [Card payments](../docs/cards.md) has the rules that answer that. The counts of states below come from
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

## What was left

A Stripe charge's events are still gathered in a file of the adapter's, which reports a summary to the payment. The plan was to move that state into the payment's rows first.
The ledger's own notices needed only the summary's form, so they use it, and the files stay.
