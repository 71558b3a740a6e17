# `reconcile` failed the right report of a dispute that was won twice

**Found by** the independent tester, a model.

**How it showed.** A Stripe dispute was withdrawn, won, withdrawn and won again. The money was right, but in some orders of the events `reconcile` called the second reversal a repeated row.

**Cause.** It ignored all news of a dispute after its first win.

**Fix.** A total that grows after a win is another withdrawal, which the ledger expects to come back. A report that lacks that return still differs.

**Test.** `JudgeDisputesTest.aDisputeThatIsWonTwiceNeedsTheRowsOfBothRounds`.

**Cost.** None. A period that ended between the second withdrawal and its win could still differ, until the ledger came to [follow and record both](../whole-dispute-reports.md#money-and-state-apart).
