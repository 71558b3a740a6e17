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
[Putting it right unasked failed](backfill-spoils-right-books.md). Before `finalize` no fix is possible, since a replica of 0.4.0 must make the same rows of each entry.
