# Payout terms

## The problem

A trial of the ledger as a marketplace found that paying out at T+2, or keeping a reserve, needed a second ledger. A merchant's money lies in
sub-accounts on many shards, and payments may not get slower, so the question was where to keep what is withheld.

## The options

| Option | Outcome |
|---|---|
| Release each payment on its own date | Not built. It at least doubles the writes. |
| Release one bucket for each day | Not built. It keeps sub-accounts open for months, and refunds need new rules. Only its arithmetic was taken. |
| Read sales from past balances | Not built. Marks mix in payouts and pending money, and need entries that leave the nodes after 40 days. |
| A cut-off that the payout job sends | Not built, since it enforces nothing. |
| **Limit the debit, by each sub-account's sales of each day** | Chosen. Nothing is ever released, so there is no background work. |

A prototype model ran every order of 64 stories on two shards, and then removed 16 rules in turn, each of which broke it. It had no splits, moves,
restores or eviction. It also showed that a racing dispute cannot be promised to count as later than just one payout: a second payout that saw the
dispute may take what the first had counted on. A counter on the home would close that, but would make a merchant's debits retry each other.

## Where sales are kept

The design had the latest day in the account's row, and earlier days in a table. That changes the short row, the code that stores it in place and the
audit's reader of it, and adds to every payment. But the row already has a sum that grows with every sale, and the time of its last entry. So the day's
first entry writes what the part had earned before it, and a day's sales are a difference. A plain payment costs one comparison. Refunds and
transfers to a merchant pay instead, with one more row to read and write.

Deleting rows after 200 days would need a scan, or a sweep. The key has the day modulo 200, so a new day replaces an old one with a blind write.

## What building it changed

- In the prototype, a debit on another shard got 503 if a sale came between its first try and the sweep, so a busy merchant could starve it. The grant
  now says what the part had earned when it was swept, and the debit needs one sweep.
- A home never decides from its own row, even if it has no other parts. That costs a round trip, but its scan of sales is then always announced by
  the evidence, and is read ahead off the shard's thread.
- With a delay of 0, a sale that a shard with a faster clock had dated tomorrow would have been delayed. An age is never negative now.
- The first row of a day went through the general codec, and allocated enough to break the test of a payment's garbage.

## The two flags

`keep_fee` is on the payment, since a processor may report a refund that nobody requested. `confirmed` is not the default, which would ignore old
programs' failures. Waiting notices are applied in their payment's own command, and a kept fee lets them take more than it brings. So such a payment
first fetches or borrows each merchant's fee. The prototype did that for any waiting notice, and a waiting success then hid rights from a payout.

A share below zero counts as no sales, which the entries of one record do not show. The audit would need each such payment's running share, without
bound, so the record carries the change as `belowZero`. `reconcile` would have called every confirmed wallet payment missing in the report, and now
leaves them out.

## Month end

A statement's `owed` is a past balance of `owed:`, which is read only if the account has ever borrowed. Pending fees ride on the janitor's sums of the
journal. Summing old history again for them would read the archive, so each shard notes what its fee accounts held at the upgrade, and earlier times get null.

## How it is checked

`PayoutTermsTest` has each rule, and `PayableOverDaysTest` works `payable` out afresh after each step of months. The simulations and the fault test tell
`PayoutTermsStory` from seed 130,000,000,000, and `TermsCheck` judges it from the feed alone. Their runs last seconds, so only the bare seeds whose dates
jump cross a midnight.

`TermsCheckTest` shows that the judge can fail, and writing it found a hole. The check that an `up_to` payout leaves nothing behind read the books at the payout's own start,
where they might already hold the payout, so it passed any that took half. It now reads them an instant earlier, and judges every such payout beside which the feed shows no debit.
A request's day lies between those of the records before and after it, on whichever partition may be the home. During an upgrade, a payment is surely a sale
once its partition has a record that needs version 8, and the others widen the bounds.
