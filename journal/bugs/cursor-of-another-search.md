# A list took another list's cursor

**Found by** an independent tester, a model.

**How it showed.** The cursor of `/v1/transactions?reference=` was taken by `/v1/payments?reference=`, which gave one of three payments. That of the balances'
partition 3 of 4 was taken for 1 of 2.

**Cause.** [The earlier fix](cursor-of-another-list.md) came before searches, and a cursor of balances held only its range's end.

**Fix.** Cursors name the kind of search, and the range's first slot. Both fields are ignorable, so earlier releases read them. The feed refuses a cursor from
before its `from`, which it had ignored.

**Test.** `BackOfficeApiTest.eachListTakesOnlyItsOwnCursors` tries every pair of eleven lists, and `theFeedRefusesACursorFromBeforeItsRange`.

**Cost.** A few bytes in a cursor.
