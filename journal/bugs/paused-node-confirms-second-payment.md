# A paused node made one Stripe charge confirm two payments

**Found by** an independent tester, a model.

**How it showed.** A node was paused with a refund in hand, while the charge's label left an unpaid key. That key then paid. When the node woke, both payments had succeeded.

**Cause.** The node had saved the file, and had yet to send its notices under the first key. The departure made that key's payment skip what waited, but the payment kept no trace of it, and took the late notices.

**Fix.** From cluster version 8, the payment [keeps the departure](../moving-a-charge.md), and takes no older notice under its key.

**Test.** `StripeMovesTest.aNodeThatWasPausedWithARefundConfirmsNoSecondPayment` and the tests after it.
