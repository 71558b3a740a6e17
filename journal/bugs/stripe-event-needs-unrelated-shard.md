# Stripe's events need a shard that their payment is not on

**Found by** the tester of connectors, a model.

**How it showed.** With one of two shards down, 9 of 14 events about payments on the other got 503, while the ledger's own
notifications got 200. Stripe sends them again, so the cost is a delay.

**Cause.** A charge's file is placed by the charge's id, since a refund or dispute names nothing else.

**Fix.** None is possible without a wrong answer. Let one charge be labelled first with a payment on one shard, and then with a payment on another. If each event
needed only its payment's shard, each could be applied while the other shard is down, and one charge would confirm two payments. The table of
[what a request needs](../../docs/using/promises.md#availability) now has these events.

A refund's or dispute's event names no payment at all, so it cannot even be routed without the file.

**Test.** `StripeTest.anEventThatNamesAnIdNeedsOnlyItsPaymentsShard`, which is expected to fail.

**Cost.** None.

**What did not work.** A trial build applied an event without its file while the file's shard was down. That test then passed,
but a charge that was relabelled meanwhile confirmed a second payment, so it was not kept. Two payments may be on any two
shards, and only a record that is found by the charge's id can keep a charge to one of them.
