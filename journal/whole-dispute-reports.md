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
An old entry has no count of movements. It first took that of any report of its second, and could then outrank a later one, as the independent tester found in 7 of 800 stories. Within a second, its two sums now place it.

## Money and state apart

Two cases stayed wrong: a withdrawal after a win moved nothing, and a dispute of 30.00 that was withdrawn in pounds and lowered to 20.00 cost 13.33. In both, something other than the balance transactions decided the money:
the state in one, and the disputed amount in the other. Now **a dispute's money is the net of its longest list of balance transactions, and its state is the furthest that was ever reported.**

| Option for a withdrawal after a win | Result |
|---|---|
| A later report undoes the win (c435965f) | The money was right, but a look-up saw a won dispute open again. Undone |
| Each further withdrawal is a dispute of its own | Its id would have to be invented, while `reconcile` and callers join by Stripe's. Not built |
| Hold the money in `disputes:` while the latest report is open | Money would go back from the payer to that account, under a dispute that shows as closed. Not built |
| **The dispute stays won, and the net goes to the payer** | Chosen. A lost dispute's later movements already did so. `amount_withdrawn` shows it, since `amount_reinstated` is absent both from a whole win and from none |

A win that comes with its balance transactions is ordered by them. Any other, such as an operator's own notification, gives back what was withdrawn up to its time, or everything if it has no time.
The journal now has a record for a second withdrawal and for a second win, so `reconcile` can end a period between them.

A converted transaction is divided by its own rate. We had not dared to, for want of knowing the rate's units. Stripe's reference for `exchange_rate` defines it between the two `amount` fields, and
`Automattic/woocommerce-payments`, pull request 2934, reports that it is so for yen too. A net within rounding of the disputed amount is taken for that amount, so ordinary disputes move what they did.
At first we did that to the first withdrawal, within 0.1%. The independent tester, a model, found that a slighter lowering then counted twice, in 10 of 745 stories. It also found `reconcile` undecided about raised disputes,
since a report counted what its first withdrawal had left as withdrawn and given back. Only cluster version 5 needs that, so a report now has just the two sums of its list.
That reference gives every converted transaction a rate. An event that lacks it, of a dispute whose amount changes, does not say what was moved, and is still listed.

One of the adapter's stated limits was a wrong sum too: a refund that had been taken back as a release could never count again, since a failure is final. It now counts under its id with `.recounted` after it.
Here an invented id is safe, because there is at most one for a refund, and `reconcile` joins the two.

Seeds from 20,000,000,000 tell stories of up to six turns, in which money is withdrawn, lowered, raised and returned in any state, often within one second. The model sums the longest list,
and now also checks that no look-up of a payment with charges sees a dispute go back, which it had skipped. With the old rule for wins planted, the first four seeds do not pass.
