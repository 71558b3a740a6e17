# `reconcile` passes reports that lack a dispute won across an edge

**Found by** an independent tester, a model.

**How it showed.** A dispute was withdrawn within `--lateness` before an edge, and won within it after. Neither report had its
rows, yet each period exited with 0, given its neighbour's report. One run over both periods gave 4.

**Cause.** As the tester read the code, each run takes both steps for its neighbour's. Since they cancel, it looks for no row in
the neighbour's report.

**Fix.** None. It is open, and no attempt was made, for lack of time.

**Tests.** `JudgeDisputesTest.aDisputeThatIsWonAcrossAnEdgeNeedsItsRowsInOnePeriodOrTheOther`, which is expected to fail.
