# A CSV file that was cut off can look whole

**Fixed for a cut within a row.** Found by the project itself, whose manual admitted it.

**How it showed.** A file that was cut within its last cell was read as it stood. `account import` then opened the last account with 12 in place of 1250, or under half of its id, and an account never changes.

**Why it was left.** Such a file has the same bytes as a whole one with no final line end, which RFC 4180 allows and some spreadsheets write. Refusing all of those would refuse far more good files than bad. The wrong guess was that the choice lay between all and none.

**The rule.** Only one cell is in doubt: the file's last, if no quote or line end closes it. `SpreadsheetCsv.text` and `units` refuse to read that cell, so a new caller is safe unless it asks for the text so far. The file is still accepted if:

- the command does not use the cell, as with a name, or a key beside an id;
- the cell only checks others, as `fee` and `net` do;
- no other valid value starts like it: a kind, a currency, a full id of a payment, a full time, or most categories;
- it is a number that can have no more digits: one with a closing sign or bracket, with all of its currency's decimals after a mark that is known to be decimal, or a `0` of minor units.

`12.50` alone does not prove its mark, since it starts `12.500.000` and `1.25` starts `1.25E+03`. Another row must show it. A minus may stand last, so `reconcile` also refuses an outflow that is positive. Every other error about an unended last row says that the file may have been cut off.

**What it assumes.** The whole file would have been valid, and a column keeps to one format. A `0` is in doubt only if a number above it has leading zeros. A closing quote is not half of a doubled one, which no account's id and no amount can hold.

**What it costs.** A whole file that ends in `1250`, in an account's id or in an empty amount, with no line end, is now refused until its line is ended. No rule can accept it, since it is also the start of another valid file. An option to trust the file was not added, as a script would pass it always.

**What remains.** A file that was cut between rows is a whole file with fewer rows. Every row that it has is right. Importing the whole file creates the rest, and `reconcile` finds the lost rows "missing in report".

**Tests.** `CutFileTest` cuts files at every byte, in three encodings. `ReportTest.aCutInAnyLastColumnChangesNoRowOrIsNamed` puts each column last.
