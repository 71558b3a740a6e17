# Disputes that are lowered or reopened

## The problem

The ledger joined a dispute's notices by their furthest state and largest amounts. So it could not follow a Stripe dispute that was lowered, or whose money was withdrawn again after a win.
Both were listed as exceptions, and the merchant's balance was wrong until someone made a transfer.

## Can it happen?

No live account was used.

| Source | What it says |
|---|---|
| Stripe, "How disputes work" (copies of the page) | A card dispute's outcome is final, apart from a late win. A customer cannot overturn a win |
| Stripe, "Disputed PayPal payments" (a copy) | A buyer can reopen a case that the seller won, but Stripe makes a second dispute of it, which the ledger already followed |
| Stripe, "The Dispute object" | It has zero, one or two balance transactions. Its amount can differ from the charge's. We found no promise that the amount stays |
| `alphagov/pay-connector`, pull request 5011 | In production a lost dispute had a further transaction, for a conversion. So the documented pair of a withdrawal and its return is not the whole truth |
| Stripe's changelog for 2026-10-28 | Disputes can now go to arbitration, with the statuses `appeal_needs_response` and `appeal_under_review` |

So neither case is documented for cards, lowering is not ruled out, and "final" has already changed once. We follow a lowered dispute, and the two new statuses count as chargebacks.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The adapter gives a difference back as reinstated, as it did for dismissals | Each later report needs the same offset, which only the charge's file knows, and a forced quorum can take that back. |
| The latest event wins, by its time | Times are whole seconds, and a fetched object has none of its own |
| **A report is the dispute's whole state, ordered by its number of balance transactions and then by time** | Chosen. The order is a function of the report alone, so the ledger needs no help from the file |

The dispute's row keeps the latest report beside the old join, so the result is still the same in any order. The state comes from the join, and the amounts from the report.
At first a later loss in the ledger's own format brought back the largest amount, which a reviewer, also a model, found by reading.

The journal records how the dispute stands after a report, and not the report itself. Otherwise every reader of the feed would need the order, since a stale report can still turn an open dispute into a lost one.

Reports begin with cluster version 6. Until then the adapter sends what 0.5.0 did, so its offsets stay until that mode goes. Afterwards a charge's next event sends its old entries as reports, which mends the balance and withdraws the exception.

## What remains

In another currency, the largest withdrawal stands for the disputed amount. If that amount then changes, the report no longer says what the withdrawal was worth, so this is still an exception, and now also when the amount rises.
Dividing by the stated rate would mend most such cases. It would also change every ordinary converted dispute on an assumption about rates that we could not check.

A withdrawal after a win is still an exception too. Commit c435965f followed it, by letting a later report with more balance transactions undo the win. The money was right in every order, but a look-up
then saw a won dispute open again, and the ledger promises that state only moves forward. That promise would hold if each further withdrawal were a dispute of its own. Its id would have to be invented, and stay the same
whichever wins have been heard of, while `reconcile` and callers join by Stripe's ids. We did not pay that for a case which Stripe's documentation excludes.
