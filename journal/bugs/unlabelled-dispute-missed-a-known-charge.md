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

## When the notification comes last

If the notification came after all of the charge's events, and after healing had read them again at five minutes, nothing
looked at the charge's file. Its dispute stayed `unmatched`, or ignored under `ignore_unnamed`.

**Fix.** Stripe's list already remembers those events for 30 days. Four more passes (`Sweep.RECHECKS`) read its refunds,
disputes and failed charges, delivered or not, at the ages of 1, 6 and 25 hours and 5 days. They apply them as any other
pass does, which repeats the search. They store only their positions, in the format of the other passes and under names
that 0.7.0 never reads, so they need no new cluster version. The last allows for an event that was itself three days late.

| Other rule | Why not |
|---|---|
| The notification opens the charge's file | One that waits under a key is applied inside a shard, where no adapter runs. It names no account, so a connected account's file is not found. Each would also need the index's shard, and perhaps Stripe |
| The event gets 503 for a day, or until a payment is known | Another system's refunds would all be refused, and Stripe disables such an endpoint. Healing would always report that it is stuck, and stops reading at 20,000 waiting events |
| The adapter stores a queue of unknown charges, and searches again with backoff | It could look sooner, with no reads at Stripe. But it needs a new stored format, a bound on its size, recovery after a forced quorum, and a way to follow a file with no event |
| A task follows each shard's journal for notices that name a charge | It needs a saved position for each shard, and an index of files by charge alone |

**Cost.** Each such event is applied four more times. For an unknown charge, each time is one search and at most one
look-up. This was not measured. The passes make 636 reads a month for one account. Taking just that many from the 2,000
credits that come with time was not enough: `AllowanceTest` counted 10,944 reads of the 10,000 allowed for eight idle
accounts. Those credits are now 360. A transaction still earns 50, which pays for the quick reads that follow it.

**Test.** `StripeUnlabelledTest.aDisputeThatComesBeforeTheNotificationAppliesToo` and `soDoesARefundAndOnlyOnce`.

**What is left.** The money can be paid out between the notification and the next recheck, which is up to three hours
for a notification that is under an hour late, and about 27 hours for one that is just over six hours late. Only a rule
that acts on the notification can close that gap.
A connected account that healing does not read is not rechecked either.
