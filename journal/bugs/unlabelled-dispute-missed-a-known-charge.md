# A dispute of an unlabelled charge missed a payment that the ledger knew

**How it showed.** A notification in the ledger's own format confirmed a card payment and named its charge. Stripe's
charge had no label, as with any sale from before the ledger. Its dispute was `unmatched`, or ignored under
`ignore_unnamed`, and the merchant could pay the disputed money out.

**Cause.** The adapter found payments only by labels, though the ledger indexes them by charge too.

**Fix.** If neither the events nor Stripe give a label, `KnownCharges` searches that index. It follows the result if
it is one Stripe payment in the charge's currency, which no other charge has collected. A label still comes first.

**Test.** `StripeUnlabelledTest`.

**Cost.** Each event of an unlabelled charge that has moved money or failed makes one search of all shards, and gets
503 while one is down. That includes another system's charges under `ignore_unnamed`. It was not measured.

**Later.** A dispute that came before the notification was still missed, until [the notification looked for it](../early-stripe-events.md).
