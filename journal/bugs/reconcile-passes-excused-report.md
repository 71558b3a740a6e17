# `reconcile` passed two neighbouring reports that could not both be right

**Found by** an audit of the known limits by a model, and shown by an independent tester, a model.

**How it showed.** The ledger heard of a refund just after midnight. Both days' reports exited with 0 when neither had
its row, and when both had it.

**Cause.** An excuse was listed, but had no effect on the exit status, and nothing checked it.

**Fix.** An excuse exits with 3. A busy ledger has one at nearly every edge, even those of a longer run, so `--previous`
and `--next` take the neighbouring reports. An excuse goes if the neighbour's rows fit it and no other reading. A charge
that the ledger hears of as collected within a minute belongs to the period of its own time, so the commonest case needs
no excuse.

**Test.** `ReconcileTest.anExcusePassesOnlyIfTheNeighbouringReportBearsItOut`, and
`VerdictsTest.noWrongRowPassesInAllPeriodsEvenWithTheirNeighbours`. In that trial 14,010 wrong sets of reports used to
pass, and none does now. The build
runs a tenth of it.

**Cost.** Of its 20,000 dense histories, 5,663 right sets have only excuses, and now exit with 3. The neighbours settle
4,157, and the rest need one run over their periods. Those that agree with no help fell from 11,848 to 11,807, since
some charges are captured after the edge.

**What did not work.** At first a neighbour with no row bore out any row that was early. The 158th history had a refund
that failed in the next period, whose report lacked the failure. That period saw a refund made and undone with no rows,
and both passed.
