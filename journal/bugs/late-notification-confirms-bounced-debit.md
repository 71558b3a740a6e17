# A late notification confirmed an unlabelled debit that had bounced

**Found by** an independent tester (a model).

**How it showed.** Stripe's events of a bounce came before the notification that named the charge. The payment succeeded, its money was paid out, and nothing was listed.
A `charge.refunded` with no event of its refund was passed over too, and so was a larger capture. The exception for the missing label stayed open.

**Cause.** The notification followed the charge's file only if that held a refund or a dispute.

**Fix.** It follows [any file that no payment has had](../stripe-in-any-order.md). If the file belongs to another payment, it lists a `contradiction`.

**Test.** `StripeEveryOrderTest.aDebitThatBounces`, `aRefundThatTakesAKeptFee` and `aLargerCaptureThanWasNotified`.

**Cost.** Such a notification needs every shard, as the charge's events do.
