# An unquoted 5,000 opened an account with 5

**Found by** an independent tester, a model.

**How it showed.** In a typed file whose rows omitted the credit limit, `ann,customer,USD,5,000` was a balance of 5 and a limit of 000.

**Cause.** [The earlier fix](import-amount-spills-into-limit.md) looked for a split number only in rows that were wider than the header.

**Fix.** An unquoted amount that makes one number with the next cell is refused, unless both are plain numbers and no row of the file is shorter than its header. `reconcile` shares the rule. The tester of this fix, a model, got past it with `5, 000`, so spaces beside the comma no longer matter.

Refusing every short row was simpler, but points at the wrong rows: whoever added the missing commas to those would leave `1,250` to be misread.

**Tests.** `ImportTest.aDamagedOrUnclearFileIsAnErrorThatNamesTheLine`, `everyRowThatALaterOneMakesUnclearIsListed` and `SpreadsheetCsvTest.oneReadingOfAFileRefusesARowBecauseOfALaterOne`.

**Cost.** A balance of `900` beside a limit of `500.00` needs quotes. A file in which every row is full and has `1,250` is valid CSV for 1 and 250, and is read so.
