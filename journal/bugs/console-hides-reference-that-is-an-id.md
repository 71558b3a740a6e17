# The console hid a transaction whose reference was a payment's id

**Found by** an independent tester, a model.

**How it showed.** A search for that id showed only the payment, and not the transfer of its fee.

**Cause.** The search ended once its text was an existing id.

**Fix.** An id is one more of the ways in which a text is looked up.

**Test.** `ConsoleTest.showsWhatHasAPaymentsIdAsItsReferenceBesideThatPayment`.

**Cost.** A search by id asks every shard.
