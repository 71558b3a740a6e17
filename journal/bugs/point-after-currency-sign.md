# `₹.100` was imported as 0.10

**Found by** the tester of connectors, a model.

**How it showed.** `account import --major-units` opened an account with 10 paise where the file meant 100 rupees, and exited 0.

**Cause.** Some people end a currency sign with a point, as in `Rs.100`. The reader dropped the sign, and took the point for a decimal mark.

**Fix.** Such a cell is refused as ambiguous, in imports and in reports.

**Test.** `SpreadsheetCsvTest.aPointRightAfterASignMayEndAnAbbreviation`.

**Cost.** `$.50` is refused too, and must be written `$0.50`.
