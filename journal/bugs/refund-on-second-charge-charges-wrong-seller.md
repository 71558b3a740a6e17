# A refund on a second charge made the wrong seller pay

**Found by** an independent tester, a model.

**How it showed.** A seller's refund stood on a duplicate charge, and failed on the followed one. That seller paid
another's refund.

**Cause.** A request kept the refunds that carried it out without their charges.

**Fix.** A request keeps the charges under which it stands. See [the rule for labels](../refund-labels.md).

**Test.** `SellersOrderTest`, with its story in `cart-stories.csv`.

**Cost.** None beyond that rule's.
