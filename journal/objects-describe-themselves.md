# Each of Stripe's objects describes only itself

## The problem

Five tests were expected to fail, and a script showed [one refund taken from two payments](bugs/refund-labelled-for-another-payment.md). In each, the adapter had let one thing stand for another.
An intent gave its charge's amount, and a refund's label gave its charge's payment. A total and a second stood for an event, and the node's clock for the time of a fetched state.

## Options

The choices came from reading the code. Only those marked as tried were built before.

| Question | Option | Result |
|---|---|---|
| A refund names another payment than its charge | Follow the charge | Tried in 0.5.0. It is taken twice if the other payment has recorded it |
| | Follow the label | That payment is not bound to the charge, so its totals have no place for the refund |
| | **List it, and move nothing** | Chosen |
| Two `charge.refunded` have one total and one second | Take them for one | Tried in 0.5.0. It hides a retry, and its patch listed a lone refund for nothing |
| | Count each event id | Stripe may send one fact under two ids, which would leave a false exception |
| | **Count ids, but a total recurs only once for each failed refund** | Chosen |
| A refund comes back, and may succeed again | Count returns by their dates, and date a fetch by the node's clock | Tried in three forms. Two hid a return, and one listed it twice for five minutes |
| | **Read the file, fetch the refund, and compare and set** | Chosen. The file is written even if it is unchanged, so that the slower of two nodes asks again |
| An intent is the first news of a charge | Take its amount and age | Tried in 0.5.0. An intent can be raised after a bounce, and be much older than its charge |
| | **Leave them unknown until the charge is seen** | Chosen |

## What it costs

These are counts from the code, and were not timed. A payment that has no refund or dispute writes no more than before, unless its intent's event comes before its charge's.

- The adapter grew by 243 lines.
- A charge's file keeps an event's id for each `charge.refunded`, and a label for each refund or dispute that has one or was fetched.
- Each event about a returned refund takes one read at Stripe and one write.
- A refund waits, as an exception, if only the intent has told of its charge. With `api_key` the charge is fetched at once.
- Whoever labelled refunds or disputes and not their charges must now label the charges.
- Returns whose success no fetch has shown are one exception. If an operator closes it, and the refund succeeds and comes back before any event is handled, it stays closed. No money differs.

## Checks

`StripeStoriesTest` gives a third of the refunds in some stories another payment's label. The simulations do not run the adapter, whose calls block, so the model judges such labels in the fault test.

Reading the model for that showed a false alarm that 0.5.0 could have raised too. An operator may close the exception of a refund while it waits for its charge, and the model knew no cause for that row.
