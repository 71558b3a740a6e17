# Which request a refund carries out

**Problem.** Testers found seven ways in which a cart's sellers bore the wrong shares, or a request the wrong amount. A
request's row kept whatever any notice with its label had said, and requests were refused by what had come before them.

| Option | Why not |
|---|---|
| Take a refund off its former request's list when its label changes | The former amount, charge and failure stay, and an old event that comes late brings the label back |
| The latest label decides | A label that is edited to one with no request counts the refund twice, which 0.6.0 got right |
| Count the shares again from all of a payment's rows after each fact | The work grows with the square of its refunds |
| **Store the labels as sets, and work out the linked rows afresh** | Chosen |

The first three were rejected on paper. **Choice.** A refund stores each label that it has borne, with its latest time,
and a label stores its bearers. After each notice or request, `RefundLabels` matches the rows that those link. A refund
belongs to the requests with its own id and its latest label. Failing those, a former label counts, if its request has
that amount and no other refund. A request that has lost its only refund takes it back from one that has two. Each
label's row is then made afresh from its refunds, and the totals follow as [before](payment-totals.md). Both lists end
at 16, which bounds the work.

A request for a failed refund is still refused, since a second try must not get 201 and return nothing. But the match
would then depend on whether the request came first. So the refusal marks its id as a request's. If that would move
money for another request, the request is accepted instead.

Rows from before cluster version 7 get their lists when a fact or request next touches them. That takes one pass over
the payment's refunds for each label.

## Why the model and the simulation missed these

Their stories kept the features apart. A refund that names a merchant always has the processor's id there, and never a
label. The one labelled refund has an amount that no other has, and its label never changes. A dispute has one charge.
The model also copied two rules from the code: it excused the fee account's debt, and it allowed `refund_exists` or 402
whenever a notice might have come first. Above all, it takes the callers' answers as given, so a wrongly refused request
is simply not among the facts. The property in `NoticeOrderTest` has the same gap, since it drops any order with a
refusal, and it has one merchant.

`SellersOrderTest` starts from what happened at the processor, and computes each seller's share from that. It delivers
the requests and facts in eight orders, with repeats, wrong labels, second tries, a failed charge and a payout. It sends
a request again only where the manual allows a refusal. It passed 15,000 stories once, and runs 500.

`StripeOrdersTest` does the same through HTTP and the real adapter, with a payout after every step. Its first stories
passed, since they too kept the features apart. With fourteen more twists, such as late payments, late labels, second
tries and thin events, it found [a label that could not be corrected](bugs/mistyped-id-cannot-become-unpaid-key.md) and
[a debit that lost its payment](bugs/early-debit-loses-its-payment.md). It missed
[a labelled release](bugs/labelled-release-is-taken-at-its-next-event.md) that a tester found, until it had an event after
the edit. A wrong guess: payouts were first bounded by the capture less the known refunds. But a request may move a refund
to a seller who has been paid out, so that bound holds only net of debts.

The simulation's seeds from 90,000,000,000 have carts whose sellers' refunds race their labelled notices, and the model
knows those sellers. Its three seeds in the build caught both bugs that were planted: a refund that confirms a charge with
no total, and a reported refund that stays on all sellers. Its labels never change, and it has no releases, since it runs
without the adapter.
