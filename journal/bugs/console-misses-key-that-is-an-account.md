# The console could not find a payment whose key is also an account's id

**Found by** the tester of clients and connectors, a model, as a lead.

**How it showed.** A search for `1001` showed the account of that name, and nothing led to the payment with that key.

**Cause.** The search stopped at its first match.

**Fix.** The account's page then links to the payment.

**Test.** `ConsoleTest.findsAPaymentWhoseKeyIsAlsoAnAccount`.

**Cost.** A search for an account makes one more look-up, and waits up to 3 s if that key's shard is down.
