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
