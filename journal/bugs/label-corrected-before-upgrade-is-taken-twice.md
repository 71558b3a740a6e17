# A refund whose label was corrected before the upgrade was taken twice

**Found by** an independent tester, a model.

**How it showed.** Under 0.6.0, a refund's label was corrected from `typo` to `r0`, and the events came out of order.
After `finalize`, the request `r0` took the money again. No release had this.

**Cause.** Release 0.6.0 gave both labels of an edit one time, and kept only the greater. [The rule for
labels](../refund-labels.md) then found no refund that bore `r0`.

**Fix.** If an old row was named by a label that no refund has kept, the labelled refunds of its amount count as its
former bearers. That is how 0.6.0 paired it.

**Test.** `SellersOrderTest.aRequestFindsTheRefundWhoseLabelVersion6Lost`.
