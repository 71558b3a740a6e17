# A refund that was recorded under both of its ids was taken twice

**Found by** an independent tester, a model.

**How it showed.** A refund was recorded under its label, and after its event also under Stripe's id. Both counted, and
the merchant went into debt. If it had failed, the first request counted again. No release had this.

**Cause.** The first version of [the rule for labels](../refund-labels.md) gave a refund to the request with its own id,
and so took it from its label's. It also forced every request for a reported refund.

**Fix.** Two requests of one amount, under a refund's id and its latest label, are one refund unless they name different
sellers. A request is forced only if it refunds nothing more.

**What did not work.** Refusing the second request, as 0.6.0 did, would leave both counted when they come before the
event.

**Test.** `SellersOrderTest`, with its stories in `cart-stories.csv`.

**Cost.** A request that takes its notice back from one with no id gets 402 if a seller is short, until the other notice
comes.
