# An exported workbook could have a cell that is too long

**Found by** an independent tester, a model.

**How it showed.** Metadata of control characters gave a cell of 66,921 characters, where spreadsheets allow 32,767.

**Cause.** JSON writes each such character as six, and nothing bounded the cell.

**Fix.** The text goes on in the cells to its right, so nothing is lost.

**Test.** `CommandsTest.aWorkbookContinuesMetadataThatIsTooLongForACell`.

**Cost.** None.
