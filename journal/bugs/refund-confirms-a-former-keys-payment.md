# A refund confirmed the payment that its charge had left

**Found by** an independent tester (a model), on real nodes, with no fault. An unreleased fix had caused it, and 0.8.0 was right.

**How it showed.** A charge was labelled and notified with one key, and then relabelled. The old key paid, and rightly stayed pending. A refund that came before the new key had paid confirmed the old key's payment, whose merchant was paid out.

**Cause.** While a label has found no payment, a loss also goes to the payments that notifications have named, except under keys that the charge has left. That test compared a payment's id with those keys, so it held only until the key paid.

**Fix.** A former key's payment is a candidate only if it has the charge, as it does if the notification came after it (`Naming.saleOfLead`). A former key's open hold still is one. We did not run that case.

**Test.** `StripeLeadsTest.aLossDoesNotConfirmThePaymentOfAKeyThatTheChargeHasLeft`, which failed first with a refund and with a dispute.

**Since then,** the rule of [one holder](../one-holder-of-a-charge.md) has replaced this fix.
