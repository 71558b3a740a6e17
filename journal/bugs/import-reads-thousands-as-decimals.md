# One odd cell made `account import` read "$5,000" as 5.00

**Found by** an independent tester, a model.

**How it showed.** A column of `"$5,000"` had one row with `"12,50 €"`. The import exited with 0, and the accounts opened with a thousandth.

**Cause.** One cell, in any currency, settled the decimal mark of its whole column.

**Fix.** No cell settles another's mark any more, in `reconcile` either. The refusal gives both spellings. [Exact imports](../exact-imports.md) has the options that were dropped.

**Tests.** `ImportTest.aDamagedOrUnclearFileIsAnErrorThatNamesTheLine`, in the rows with two currencies.

**Cost.** `1.250` beside `12,50` used to be read as 1,250, and must now be written `1250` or `1.250,00`.
