# Right books failed `reconcile` when a charge's news was overtaken at an edge (partly open)

**Found by** the tester of connectors, a model, in 5 of about 2,900 random stories.

**How it showed.** A debit bounced before midnight, a card paid after, and the card's event came first. Or the second of two captures was heard of first. Both days exited 4.

**Cause.** A report was excused only if it equalled some run of the ledger's steps, in the order of their arrival and summed over all charges.

**Fix.** If each row names its charge, each charge may be excused by itself.

**Test.** `JudgeTest.aChargeMayOvertakeTheFailureBeforeItAtAnEdge`.

**What stays.** The overtaken capture (`soMayACaptureTheOneBeforeIt`, which is expected to fail). The ledger keeps only the larger total. Excusing any part of it would excuse a wrong amount on both days too,
so that was not built. One run over both periods is right.
