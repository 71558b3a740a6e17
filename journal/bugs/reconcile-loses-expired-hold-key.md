# `reconcile` failed a right report once a hold's key had expired

**Found by** an independent tester, a model.

**How it showed.** A row that named the key of a card's hold was missing in the ledger, and the capture was missing in
the report.

**Cause.** Rows were grouped with the payments whose ids show their key, and a capture's id shows only the capture's
key. A hold's key that was still retained was taken for its latest use.

**Fix.** Rows that only a key names are grouped with the sales whose `SaleIds` show that key, in a pass of their own.

**Test.** `ExpiredKeysTest.aRowUnderAHoldsExpiredKeyMatchesItsCaptureEvenIfTheKeyHasPaidSince`.

**Cost.** About 60 to 170 more bytes of temporary files for each transaction. If a report has such rows, each payment
that is older than the period and has news in it takes one more look-up.
