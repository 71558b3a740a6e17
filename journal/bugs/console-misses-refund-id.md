# The console found no payment by a refund's id

**Found by** an independent tester, a model.

**How it showed.** A search for a refund's id had no match.

**Cause.** The ledger indexed references and charges, and kept a refund's id only among its payment's rows.

**Fix.** From cluster version 7 each id and label of a refund is indexed, and the walk over old records adds the earlier
ones. The console asks `GET /v1/payments?refund=`, which gets 503 until that walk has ended.

**Test.** `ConsoleTest.findsAPaymentByItsRefundsId`, and `OldRefundsTest.aSearchByAnyIdOfARefundWaitsForTheWalk`.

**Cost.** A row with a key of 25 bytes for each such id, which is never evicted.

**What is left.** A lost piece of history keeps the walk from ending. The ledger lets refunds of different payments share an id, so that piece may hold a match for any search. An answer without it could be incomplete, so the search stays at 503.
