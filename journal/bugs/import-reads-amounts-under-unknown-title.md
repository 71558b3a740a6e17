# An import read amounts under a title that it did not understand

**Found by** an independent tester, a model, in [the fix before it](import-ignores-currency-name-in-title.md). A developer, a
model, found the cases of the header and of `reconcile` by looking for the same mistake.

**How it showed.** Under "amount (dollars)", "Fr.", "Rs", "lei" or "TL", 5000 opened an account with 50.00. "In thousands" was
passed over too, also as the name of an empty column. "USD cents" was refused, with advice that made every balance 100 times too
large. `reconcile` read a report under "Amounts in cents" as major units.

**Cause.** Titles were searched for known names of the currency, and whatever else they said was dropped. No such list is complete.

**Fix.** The list is now of what is harmless. Each word and sign of the titles, and each sign in an amount's column name, must be a
date, one of a few plain words, or a unit of the row's currency. Anything else stops both commands, which are the only readers
of CSV. The import also refuses a named column that it does not read, though it is empty.

**What did not work.** A new tester, a model, broke the first version twice. It joined the titles' cells with spaces, so "USD" over the
balance and "cents" over the limit read as "USD cents". And it took the R of `CREDIT_LIMIT` for the sign of the rand. Cells are now kept
apart, and a name's own letters are dropped first (`aLetterOfAColumnsNameIsNoCurrencySign`).

**Tests.** `ImportTest.aTitleThatIsNotUnderstoodWholeIsRefused`, `aTitleMayGiveMinorUnits` and `norIsAUnitInTheHeaderDropped`, and
`ReportTest.aTitleThatMayGiveAnotherUnitIsRefused`.

**Cost.** A harmless title with any other word, such as a firm's name, must be removed.

`reconcile` still passes over a note beneath a report's rows, and the columns that it does not use. A wrong unit there makes every
row differ, and changes nothing in the ledger.
