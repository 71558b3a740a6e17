# A statement in CSV left out the account's debt

**Found by** an independent tester (a model).

**How it showed.** A merchant who owed money got a statement that closed at 0. The table and the JSON had `owed`.

**Cause.** The CSV had only a row for each entry.

**Fix.** It has a last column `owed`. A debt gets a row of the type `owed` at the statement's end, with an amount of 0 and the closing balance. A cell in the last entry's row would not do, since a
period may have no entries.

**Test.** `CommandsTest.takesACardForTwoSellersAndPaysOutOnlyWhatIsConfirmedAndNotBlocked`.

**Cost.** A program that reads the file sees one more column, and perhaps a row with no transaction. Its sums are the same.
