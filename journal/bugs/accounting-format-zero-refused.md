# A spreadsheet's Accounting format was refused at its first zero

**Found by** a tester, a model.

**How it showed.** `reconcile` and `account import` said that `$-` is not a number.

**Cause.** That format writes zero as a dash. In many countries it also writes the currency in letters, as in `12,50 kr`. Trying other ways to save a file found one more refusal, of `0E+00` as a number that may have been rounded.

**Fix.** All three are read. Letters must be the code or a symbol of the row's own currency, since `50K` or `EUR 50` would mean another amount.

**Tests.** `SpreadsheetCsvTest.zeroIsReadInTheAccountingAndScientificFormats` and the tables of `ImportTest`.
