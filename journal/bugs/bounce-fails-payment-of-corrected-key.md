# A relabelled debit failed the payment of its old key

**Found by** an independent tester (a model).

**How it showed.** A debit's label was corrected from one key to another. Its PaymentIntent's failure still bore the first key, and failed the payment which that key made later.

**Cause.** The event was taken for that of an intent which had been given to another payment. Only a corrected id counted as a mistake, and a key was not noted as corrected if
the edit came first.

**Fix.** Any name that the charge has left is a mistake, and an edit notes the unpaid key that it replaces. A failure whose error names the charge is always that charge's.

**Test.** `StripeEveryOrderTest.aDebitIsRelabelledAndBounces`.

**Cost.** An edit looks up the key that it replaces. If you give the intent back to that key and cancel it, its payment stays pending.
