# `account import` read "Opening balance ($)" as cents

**Found by** an independent tester, a model.

**How it showed.** Whole dollars under that header were imported as minor units, with exit 0.

**Cause.** Columns are matched without their punctuation, and a currency sign counted as punctuation.

**Fix.** A sign in a column's name counts as one in each of its cells. So it needs `--major-units` and must be the row's currency's, and `¢` and `%` are refused. `reconcile` checks the sign too. The tester of this fix, a model, put the sign in a row above the header, which now counts as well.

**Tests.** `ImportTest.majorUnitsNeedTheirOption`, `aUnitInARowAboveTheHeaderCounts` and `ImportTest.aDamagedOrUnclearFileIsAnErrorThatNamesTheLine`.

**Cost.** None.
