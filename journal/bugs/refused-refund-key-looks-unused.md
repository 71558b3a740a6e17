# A key that was refused with `payment_not_found` looked unused

**Found by** an independent tester, a model.

**How it showed.** `payledger show --key` found no request for a refund that had named a mistyped payment.

**Cause.** The look-up of a payment by key gave the same answer for that refusal as for no answer, and `show` then ignored the first answer's status.

**Fix.** The look-up marks a refusal as recorded. `paymentByKey` in the three clients throws such a refusal, so `show` gives it, and so does the console.

**Test.** `BackOfficeApiTest.aLookUpTellsARefusedKeyFromAnUnusedOne`, and `ConsoleTest.theConsoleAndShowNameTheRefusalOfARefundWhosePaymentIsUnknown`.
For the clients, `ClientScenariosTest.aClientSaysRefusedOnlyOfARefusalThatTheLedgerHasRecorded`.

**Cost.** None.
