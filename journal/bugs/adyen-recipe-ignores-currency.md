# The recipe for Adyen ignored a chargeback's currency

**Found by** an independent tester, a model, by reading.

**How it showed.** A chargeback of 300 yen against a payment in euros would have taken 3 euros.

**Cause.** A notification has no currency, and the recipe passed on the amount alone.

**Fix.** The recipe compares the currency with the payment's, which it already fetched, and prints such a notification in place
of sending it.

**Test.** The example in `docs/cookbook.md`, which `CookbookTest` runs. It was not run before the fix.
