# A neighbouring report's row made `reconcile` pass a wrong report

**Found by** an independent tester, a model.

**How it showed.** A key had paid twice, and one row of `--next` named it. A report that exited with 4 alone then exited with 0.

**Cause.** Such a row set both payments aside, and the finding that says so was dropped, as all of a neighbour's are.

**Fix.** A neighbour's row sets aside only the neighbours' evidence. Both payments are judged as if the report stood alone.

**Test.** `ExpiredKeysTest.aNeighboursRowUnderAReusedKeyHidesNoDifference`.

**Cost.** Their excuses stay open until that row has an id. Just dropping the row would have called them differences.
