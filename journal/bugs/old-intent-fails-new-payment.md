# Canceling an abandoned PaymentIntent failed the payment that had reused its key

**Found by** a tester of the fixes, a model.

**How it showed.** An intent that was never paid was canceled after its key had made a new payment. That payment failed, with no exception.

**Cause.** The event's time stood for the age of the attempt, so it looked as new as the payment.

**Fix.** A canceled intent is as old as the intent itself, so the ledger lists it as too old for the key's payment.

**Test.** `StripeBouncesTest.cancelingAnIntentFromAnEarlierUseOfAKeyFailsNoPayment`.
With the fix taken out again, the server's tests of it fail.

**Cost.** None. An old intent that is paid only then is still taken for the new payment's, since its charge is new.
