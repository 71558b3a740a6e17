# After a refund's label was corrected, the wrong seller paid

**Found by** an independent tester, a model.

**How it showed.** One seller's refund bore the other's label for a while. The other's refund then failed, and that
seller still gave 1000.

**Cause.** A request kept every refund that had ever named it. Stripe's edit also gave both labels the same time, and
the charge's file kept only a label's first time.

**Fix.** See [the rule for labels](../refund-labels.md). The new label is dated a microsecond after the old, and the
file keeps the latest time.

**Test.** `SellersOrderTest`, with its story in `cart-stories.csv`. `StripeRefundLabelsTest` has the edits.

**Cost.** A labelled refund and its request each store a short list.
