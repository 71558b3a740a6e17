# A refund or dispute that Stripe had paid vanished when its charge failed

**Found by** the tester of connectors, a model. That Stripe fails a charge after paying its refund is inferred, and was not seen.

**How it showed.** A debit succeeded, 3,000 was refunded or lost in a dispute, the debit failed, and a card paid. Stripe's gross was 7,000 and the merchant had 10,000, with no exception.
The refund was shown as failed, which Stripe had never said.

**Cause.** Nothing of a failed charge counts, and the adapter took each of its refunds for a release.

**Fix.** A refund with a balance transaction is not taken back. What a failed charge has paid out is an `excess` exception, which is withdrawn if the money comes back.

**Test.** `StripeBouncesTest.aRefundThatWasPaidBeforeItsChargeFailedIsListedUntilItComesBack` and `aDisputeThatWasPaidBeforeItsChargeFailedIsListedUntilItIsWon`.
With the fix taken out again, the server's tests of it fail.

**Cost.** A pending refund that is canceled with its debit is listed between the two events.

**What did not work.** Following the money would leave the merchant below zero for a failed payment, and a payment never moves more than its amount.
