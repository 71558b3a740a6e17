# A canceled authorisation showed as succeeded and refunded

**Found by** an independent tester, a model.

**How it showed.** The release of a whole authorisation had a reason, and came after the intent's first event but before
the charge's. The payment succeeded and then failed, and a voided hold kept two exceptions.

**Cause.** Such a release was recognised by its amount, and an intent's event does not give its charge's amount.

**Fix.** It waits, like any refund, until its charge [has an outcome](../captured-money.md).

**Test.** `StripeCapturesTest.aLabelledReleaseThatOvertakesItsChargeIsNoRefund`.

**Cost.** Without an API key it is an exception until the cancellation's event comes.
