# `reconcile` passed a report that lacked two rows which cancel

**Found by** a tester, a model, and pinned by five tests.

**How it showed.** A refund succeeded and then failed, or a debit succeeded and bounced, and the report had neither row. The net was right, so it passed. The same
went for a dispute that began before the period, or whose withdrawal and return lay on both sides of an edge. One right report was refused, when the ledger heard of a
withdrawal just before `--to` and Stripe dated it just after.

**Cause.** Only a dispute's returns were known to need rows, and its movements were counted only if it began in the period. A neighbouring report with no rows also bore out
any excuse for steps that sum to zero.

**Fix.** One rule holds for every part: a step that undoes what the processor said it had booked needs a row (`Story.lacksReturn`), in the report itself or in the neighbour that
an excuse points to. `ListedMovements` counts a dispute's rows against the movements that were listed in the period, whenever it began. It allows for one withdrawal that the ledger
did not record, which cannot hide a pair, and for movements within `--lateness` of an edge, which the neighbour must then show.

**Dropped.** Only subtracting the lateness at the end made the five tests pass, but let a pair that was listed in a period's last minutes go missing from both reports. Matching rows to steps
one by one is not possible, since the ledger keeps only totals of events that were overtaken.

**Tests.** `JudgeFailedPairsTest`, `JudgeDisputesTest`, and the random reports of `VerdictsTest`, of which no right one may differ.
