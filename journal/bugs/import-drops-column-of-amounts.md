# `account import` dropped a column of amounts

**Found by** an independent tester, a model.

**How it showed.** A column `Saldo` with `1 250,00 kr` was passed over, and the accounts opened with 0. So was a filled `balance` beside an empty `opening_balance`.

**Cause.** An unknown column was refused only if two patterns took it for amounts, and only while the file lacked an optional column.

**Fix.** Both patterns are deleted. Any column that is filled and not read stops the import, until `--ignore-column` names it. Asking the real reader whether a cell is an amount would have left `5K`, `true` and `blocked` to be dropped.

**Tests.** `ImportTest.aDamagedOrUnclearFileIsAnErrorThatNamesTheLine` and `aColumnIsPassedOverOnlyByName`.

**Cost.** A file with a column of names needs an option that it did not need.
