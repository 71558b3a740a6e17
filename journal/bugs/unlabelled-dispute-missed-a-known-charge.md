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

**Still open.** If the notification comes after all of the charge's events, and after healing has read them again,
nothing looks at the charge's file. Its dispute stays `unmatched`, or ignored under `ignore_unnamed`, until an event
of the charge that moves money comes. `StripeUnlabelledTest.aDisputeThatComesBeforeTheNotificationAppliesToo` is expected to fail. These
rules were weighed, and none was built:

| Rule | Why not |
|---|---|
| The notification opens the charge's file | One that waits under a key is applied inside a shard, where no adapter runs. It names no account, so a connected account's file is not found. Each would also need the index's shard, and perhaps Stripe |
| The event gets 503 until a payment is known | Another system's charges would be refused for three days, and Stripe disables such an endpoint |
| A task searches again for each file with no name | Under `ignore_unnamed` that is a search of all shards for each foreign charge, without end |

What might work is a task that follows each shard's journal, and opens the file of every charge that a notice in the
ledger's own format has named. It needs a saved position for each shard, and an index of files by charge alone.
