# A failed refund was taken after all when the customer paid again

**Found by** the tester of the fixes to payments, a model.

**How it showed.** A refund of 3000 was recorded under Stripe's id, or with no id, while a debit was pending. The debit
bounced and the refund failed. Once a card paid, the merchant had 7000 and not 10000. Release 0.4.0 does the same.

**Cause.** A notice counts only while its charge does, so the request counted by the caller's word again. The earlier fix of
this covered only labelled refunds.

**Fix.** From cluster version 5, every refund that fails on a charge that fails is cancelled. If it has neither request nor
label, it stays free under every later charge, and so stays paired with a request that has no id.

**Test.** `StripeBouncesTest`, and four stories in `payment-stories.csv`, which `NoticeOrderTest` plays in every order.
At version 4 the fault stays, which `aRefundThatFailedWithItsChargeStaysFailedAtVersion4` shows: the only notice that counts under
every charge there is one in the ledger's own format, and that would confirm the payment.

**Cost.** A new rule. The payment lists such a refund as failed, and a later request of its amount needs an id, as after any
failed refund that no request has.

**After an upgrade.** The wrong balances of version 4 outlive `finalize`. Such a request is then listed (`OldRequests`), and the failed charge's next event ends it.
[Putting it right unasked failed](backfill-spoils-right-books.md).

**Before `finalize`** a replica of 0.4.0 must make the same rows of each entry, so a node can only send other notices, or none. Each way was played on a shard at version 4, with a payment of 1000 and a failed refund of 300.

| What the node does once the next charge has collected | Result |
|---|---|
| Reports the failure again in the ledger's own format | 1000, but the payment is confirmed for good. The merchant keeps 1000 if that charge fails too, or captured only 600 |
| Reports it under that charge, by its own id or by a label | Still 700 for a request with an id, since a refund keeps its first charge |
| The same under an invented id, for a request with no id | 1000, but the payment lists a refund that never was, and a later refund of 300 with no id moves nothing |
| Refuses that charge's events as retryable | 0, which is further from 1000 than 700 is. Stripe gives up after three days |
