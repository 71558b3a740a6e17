# A dispute under two charges depended on the order

**Found by** an independent tester, a model.

**How it showed.** A lost dispute was reported under a failed charge and under the followed one. The merchant kept 1000
in one order, and nothing in the other.

**Cause.** A dispute kept only the first charge that reported it.

**Fix.** From cluster version 7 it keeps them all, as a refund does.

**Test.** `SellersOrderTest`, with its story in `cart-stories.csv`.

**Cost.** One more field, which is absent for a dispute with one charge.
