# A refund's second try was shared among all sellers

**Found by** an independent tester, a model.

**How it showed.** A seller's refund was recorded under Stripe's id, failed, and was made again with that id as its
label. The payment listed it as that seller's, but all sellers paid.

**Cause.** A request that had failed under its own id named no split, whatever carried it out later.

**Fix.** A request names its split wherever a refund that carries it out stands. See [the rule for
labels](../refund-labels.md).

**Test.** `SellersOrderTest`, with its story in `cart-stories.csv`.

**Cost.** None beyond that rule's.
