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

## The rules as built

Stripe does not copy a charge's metadata to its refunds and disputes, so the ledger remembers which payment each charge
belongs to. That lasts after the payment's key has expired, provided that one of the charge's events came, or was read
by healing, after the payment was made. Any other charge may name a key only if that [has never expired](../docs/using/notifications.md#expired-keys).

A charge's amount and age come only from the charge, since its PaymentIntent may have changed. Stripe is asked for a charge only when no event has told enough of it.

**Labels on refunds and disputes.** These belong to their charge's payment, and need no `payledger_payment` or `payledger_key`. Such a label cannot give the charge a payment.
If it names another payment than the charge's, the refund or dispute is a `contradiction` and moves nothing, since that other payment may have recorded it already.
Correct or remove the label at Stripe to have it applied. One that counted before it got the label goes on counting, and is listed too.

**Missing refunds.** A refund is missing if the charge's total of refunds is more than the known ones explain, or it has more `charge.refunded` events than known refunds. Events are told apart by
their ids, and two with one total count twice only if a refund has failed. The ledger then asks Stripe for the charge's refunds, or lists an `unmatched` if it has no `api_key`.

**Returned refunds.** With `api_key`, an event about a refund that has come back only makes the ledger fetch that refund. An exception that you have closed is listed again only
after a fetch has shown the refund as succeeded. Without `api_key`, the events' own times give the order.

**Late labels.** Stripe sends no event when a PaymentIntent's metadata changes, so add a late label to the charge. One on the
PaymentIntent is found at the charge's next refund or dispute, and without `ignore_unnamed` at any event of it.

**Changed labels.** A charge stays with its first payment. It moves only if the first name means none: a mistyped id, an id that
a restore lost for good, or a key that has no payment yet. Notices that wait under such a key cannot be recalled, so the ledger
adds that the charge failed there. A payment that the key makes within a day is then `failed` until another charge collects it.
An id that means no payment contradicts nothing once the charge has its payment, and what was listed under it is withdrawn.

**Reused intents.** After a charge has failed, its PaymentIntent may be given another payment's label. Its next charge, or its cancellation, is then that payment's.

**Partial captures.** A capture under an API version before 2025-03-31 reports the uncaptured rest as a refund, whichever
version the endpoint has. Such a release is not counted. A refund of exactly that amount, with no reason and no
`payledger_` metadata, is told from it by its balance transaction, or else by the `charge.captured` event. The release of a
whole authorisation is not counted either, whatever its reason. If you had recorded it as a refund, that refund fails.

Only these stories end in an exception.

| Kind | Story | What the ledger did |
|---|---|---|
| `second_charge` | Two charges collected one payment | It follows the earlier. The other, with its refunds and disputes, moves nothing. A later refund or dispute of either lists it again. |
| `contradiction` | A charge is in another currency, or is for more than the payment; a charge is [relabelled](../docs/using/stripe.md#labels) to another payment; a refund or dispute is [labelled](../docs/using/stripe.md#labels) with another payment than its charge; a refund has or had the label of a request for another amount; a dispute's amount is lowered; a dispute is lost, or its money is withdrawn again, after it was won; a refund was [taken for a release](../docs/using/stripe.md#limits); a recorded refund whose notice has not come may be the release of an earlier charge | It moved no more than the payment. A dispute keeps its largest amount, and a win stands, so correct the difference with a transfer. |
| `excess` | Refunds and disputes exceed what was captured; a charge has failed, and Stripe has not taken back what it paid out for a refund or dispute, each of which is listed | It moved no more than the payment, and nothing for a charge that has failed. That holds for a refund that you recorded too, whichever charge comes next. |
| `unknown_payment`, `unmatched` | The id or key belongs to no payment; the key has been used before, or the charge is too old for its payment; a connected account that is not listed names only a key | It moved nothing. If the payment is made late, or the charge is given its id, the charge's next event applies it and withdraws the exception. |
| `unmatched` | A charge that moved money names no payment; a refund or dispute came before its charge or capture, which could not be looked up; `charge.refunded` counts a refund whose own event has not come | It keeps the event, applies it when the missing one comes, and withdraws the exception. To name a charge, add the metadata at Stripe. |
| `unfollowed` | A thin event's object cannot be fetched | It moved nothing for that event. It withdraws the exception once the event is sent again and applied, or healing reads the full event of the same object, type and second, unless the exception's shard is down then. Another event may have moved the money meanwhile, so look at the payment before you correct it. |
| `unfollowed` | An event cannot be read; a payment is past its [limits](../docs/using/notifications.md#limits); [healing](../docs/operating/healing.md#when-something-goes-wrong) gave up on an event | It moved nothing. |
| `unfollowed` | A refund that succeeded has come back, and needs action | It still counts the refund, and withdraws the exception once that succeeds again or fails. |
