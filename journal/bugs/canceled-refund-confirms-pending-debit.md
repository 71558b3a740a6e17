# A canceled refund confirmed a bank debit that was still pending

**Found by** an independent tester, a model.

**How it showed.** A refund of a pending SEPA debit was canceled before it had moved anything. The payment succeeded, a
payout took all of it, and then the debit bounced.

**Cause.** Any notice of a refund marked its charge as collected, even a failure, and the captured total of 0 was read
as the whole payment. A refund that Stripe had paid did the same.

**Fix.** A debit's refunds and disputes [wait until it ends](../captured-money.md). One that has failed is not listed
meanwhile, since it has moved nothing.

**Test.** `StripeCapturesTest.aCanceledRefundLeavesADebitPendingUntilItEnds` and the test after it.

**Cost.** A refund that is paid while its debit is under way is an `unmatched` exception until the debit ends.

**What did not work.** Letting only a failed refund collect nothing was proposed. That would have left a paid refund
confirming the debit.
