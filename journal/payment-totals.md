# A payment's totals, its charge and its exceptions

**Problem.** 0.3.0 kept all of a payment's facts in one row, and paired refunds again on every fact. On one node with two
shards, a batch of the 1,000 notices of one payment's 1,000 refunds got 503 for every item after 3.1 s. The facts could also
not say which charge they were about, how much it had captured, or how much of a dispute had come back. A caller's refund
counted as proof of success: pay 1000, refund 1, `payment.failed` left the merchant 999. Exceptions were raised as facts
came, under a fixed text, so a closed one hid a larger one and a dispute that was won and then lost raised none.

## Storing it

| Option | Why not |
|---|---|
| One row, with faster pairing and a low limit | Work still grows with the facts, and a fact past the limit is money that the ledger does not follow |
| A row for each part, and a recount when the bound charge changes | Two charges that tie can trade places at every refund, and each time costs a recount |
| **A row for each part and each amount's pairs, and totals for each charge** | Chosen |

Each charge carries the totals that the payment would have if that charge were bound. A fact takes off its part's old effect
and adds the new one, so binding another charge is a choice among at most 100 sums. The same batch now takes 0.03 s, and
0.24 s on the data that 0.3.0 left, which is rewritten at its first new fact.

One thread on an in-memory store, 100,000 payments, three alternating runs on a busy machine, in µs for one notice:

| | 0.3.0's rules | General path | With a path for the first success |
|---|---|---|---|
| `payment.succeeded` | 1.0-1.4 | 1.8-2.1 | 1.1-1.3 |
| A payment's first refund | 1.7-2.4 | 3.5-4.1 | 3.5-4.2 |

A refund costs about twice as much as it did, since it writes three rows and not one. The usual fact costs the same.

## Which charge

| Option | Why not |
|---|---|
| The first to arrive | If the refund of a duplicate is delivered first, it undoes the sale |
| Whichever has most left | A real refund of the sale would move nothing while a duplicate stands |
| **The oldest by the processor's clock; in a tie, the one with most left** | Chosen |

Among accounts that nobody vouches for, the first to arrive stands, although that depends on order. By age, any account
with an older charge under the same key could take a payment over.

## A refund whose metadata is edited

A refund is stored under the processor's id. Taking the latest name as its identity fails when the name is edited to one that
matches no request. Merging all names into one refund fails when a failed refund is tried again under the same name. So a name
only marks its request as waiting for a notice, and the pairing by amount does the rest. Where the request and such a notice
differ in amount, the processor's stands and a contradiction is listed.

## Exceptions

A payment's exceptions are computed from its state before and after each fact. New ones are raised, and those that no longer
hold are withdrawn unless an operator closed them. Closing them with a note would have left a list that depends on the order.
The text holds the sums, and the text is the identity, so a larger excess is a new exception.

## Payments that 0.3.0 wrote

Pairing their refunds afresh would take money back from customers on an unrelated fact, so a notice that 0.3.0 counted
separately stays so. Their `succeeded` stands too. I hoped to find from the journal whether only a caller's refund had implied
it, but a `payment.succeeded` that followed such a refund changed nothing and left no record.

`NoticeOrderTest` plays each story in every order, and random ones in two. It passed 150,000 random tries once, and runs 1,500.
Those compare the ledger with itself, so the expected money comes from the stories and from the simulation's model.
