# Right books failed `reconcile` when a charge's news was overtaken at an edge

**Found by** the tester of connectors, a model, in 5 of about 2,900 random stories.

**How it showed.** A debit bounced before midnight, a card paid after, and the card's event came first. Or the second of two captures was heard of first. Both days exited 4.

**Cause.** A report was excused only if it equalled some run of the ledger's steps, in the order of their arrival and summed over all charges.

**Fix.** If each row names its charge, each charge may be excused by itself.

**Test.** `JudgeTest.aChargeMayOvertakeTheFailureBeforeItAtAnEdge`.

**What was tried for captures.** An excuse for any part of a total that was heard of at an edge. It passed the right reports, and also those with a wrong amount, or a missing or repeated row, so it was dropped.

No excuse can be right. On a real node, captures of 50.00 and 25.00 whose events came out of order left the same facts as one of 75.00.
So 49.99 is a right first report, of a day that 25.01 follows, and 25.00 is a right second one. A judge that passes every right report passes those two together, and a cent is lost.
So the overtaken capture is [undecided](../three-verdicts.md), and one run over both periods decides (`aCaptureThatTheNextOvertookAtAnEdgeIsUndecided`).
