# `verify` exited with 1 for a sound ledger

**Found by** an independent tester, a model.

**How it showed.** Its standard output was on a full disk.

**Cause.** The report was printed outside the block that turns failures into 3, which also caught only three kinds.

**Fix.** Every failure gives 3, unless the report has findings or the command line is wrong.

**Tests.** `ExitStatusTest.aReportThatCannotBePrintedIsNoFinding`.

**Cost.** None.
