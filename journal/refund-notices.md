# A keyed refund and its notice

**Problem.** A refund that was started without an id got a made-up one. The processor's notice bore its own, so the customer
was refunded twice. The docs warned of it, which left the default wrong.

| Option | Why not |
|---|---|
| Require the id | Whoever asks the ledger first, to learn whether the merchant can pay, has no id yet |
| Refunded = max(requested, noticed), as sums | Hides a separate refund of any smaller amount, and cannot tell which refund failed |
| Rename the refund when a notice of its amount comes | A later notice under the made-up id then counts once or twice depending on order |
| Pair with any notice of that amount, earlier ones too | A second refund of one amount would be acknowledged and move nothing |
| **Keep both, and pair when counting** | Chosen |

**Choice.** Every fact is still joined. Beside the facts, such a payment keeps the order in which made-up and later-noticed
ids arrived, and `Pairing.resolve` leaves out each request that a later notice of its amount stands in for. The money is a
function of that, so the order of notices does not matter, and a wrong pairing is undone by the next notice. Payments with
no such refund store what they did before.

An order's bytes are its key's fingerprint, so the new rule could not be a new field of the order. It applies to log entries
of format 2, and those of 0.1.0 replay as they ran.

**That choice was wrong, and 0.4.0 reverses it.** The fourth option is the right one. A webhook often beats the request that
records its refund, and 0.3.0 then returned 600 for a refund of 300, for good. The objection to the fourth option only lasts
until the second refund's own notice comes. So requests and notices now pair as sets: for each amount, the number of pairs
is the smaller of the two counts. It still costs something: a second try after a failed refund of the same amount moves
nothing until its notice comes, since "failed, then asked" cannot be told from "asked, then failed". A refund with an id
of its own avoids that. [A payment's totals](payment-totals.md) has the rest.

## The rules in 0.6.0

[Cluster version 7](refund-labels.md) changes some of these.

| The request's `refund` | Its notice is | If that notice came first |
|---|---|---|
| The processor's id, or the id in [Stripe's label](../docs/using/stripe.md#setting-it-up) | The one with that id | The request is accepted and moves nothing. If the refund has failed, or stands in for a request with no id, it gets 422 `refund_exists` |
| Absent, so the ledger makes one up | The one with the made-up id. Until that comes, any notice of the same amount whose id no request has stands in for it, and the payment lists the refund under that id | The request gets 422 `refund_exists`, since it could as well be a second refund |

After such a refusal, look at the payment's refunds. If the one that you meant is there, nothing is left to do. For a second
refund of that amount, or a second try, send its own id under a new key. A request that is sent again after a
[restore](../docs/operating/backup.md#sending-requests-again) is refused in the same way if its notice is back first.

While a request with no id waits for its notice, a separate refund of the same amount, made at the processor, is taken for it, since nothing tells the two apart.
So the payment lists a refund that stands in for such a request with `"presumed": true`. Once both notices have come, both refunds count, and one keeps the mark.
It goes if a notice bears the made-up id, as its id or as Stripe's label. To keep a refund apart, or to record one that the processor will never
report, give it an id of your own.

Such a payment keeps its money and status, and new facts apply on top of them. Its `succeeded` stands for the whole
amount, even where only a refund that you started implied it, so a later failure is a `contradiction`. A refund's notice
that was counted beside a later request stays a separate refund. Correct either with a transfer.

If a labelled Stripe refund had failed, a later copy of an event from before the failure moves nothing. With `api_key`, the
ledger asks Stripe for that refund's present state.
