# The console finds no payment by a refund's id (open)

**Found by** an independent tester, a model.

**How it showed.** A search for a refund's id had no match.

**Cause.** The ledger indexes references and charges, and keeps a refund's id only among its payment's rows.

**Fix.** None yet. It needs a row in the index for each refund, a walk over the old ones, and a parameter in the API.

**Test.** `ConsoleTest.findsAPaymentByItsRefundsId`, which is expected to fail.

**Cost.** None.
