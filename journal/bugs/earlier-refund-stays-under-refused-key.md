# An unlabelled charge's refund stayed under a refused key

**Found by** an independent tester (a model).

**How it showed.** A notification named a refunded charge and a key whose payment was refused. A second one named the key that did pay, and its money was paid out.

**Cause.** The charge's file kept the first key, and moved only for a label at Stripe. A hold that was voided kept the charge in the same way.

**Fix.** The charge's notices [wait under every key and hold](../stripe-in-any-order.md) that a notification has named, until one makes a payment.

**Test.** `StripeEveryOrderTest.aNotificationAlsoNamesAKeyThatMakesNoPayment` and `aNotificationAlsoNamesAHoldThatIsVoided`.

**Cost.** The copies under the other names are listed as `unmatched`. Before cluster version 9 only the first and the latest name get them.

**Since then,** the rule of [one holder](../one-holder-of-a-charge.md) has replaced this fix.
