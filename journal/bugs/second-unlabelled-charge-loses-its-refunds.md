# The refund of a second unlabelled charge was never applied

**Found by** a model that read the code, and shown by an independent tester (a model).

**How it showed.** Two unlabelled charges collected one payment. The second was refunded, and the first bounced. The payment then followed the second with no refund, and its
money was paid out. With `ignore_unnamed` nothing was listed.

**Cause.** The search for a charge's payment passed over one that followed another charge.

**Fix.** That filter is gone. Each notification leaves its payment's name with the charge, and the ledger keeps a second charge's refunds as it does for a labelled one.

**Test.** `StripeEveryOrderTest.aSecondChargeIsRefundedAndTheFirstBounces`.

**Cost.** None beyond [the row of leads](../stripe-in-any-order.md).
