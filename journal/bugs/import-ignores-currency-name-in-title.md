# An import ignored a unit in a title if it was written in letters

**Found by** an independent tester, a model.

**How it showed.** Under the title "Opening balances (kr)", 5000 opened an account with 50.00. With "$" it was refused.

**Cause.** Titles were searched only for Unicode's currency signs, and cells also for the currency's code and local symbols.

**Fix.** Titles are searched for those too, as whole words.

**Test.** `SpreadsheetCsvTest.aTitleMayNameTheUnitInLetters`.

**Cost.** A file in minor units whose title has a row's currency code is refused until that is removed.
