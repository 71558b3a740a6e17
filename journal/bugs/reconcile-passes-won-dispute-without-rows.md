# `reconcile` passed a report that lacked both rows of a won dispute

**Found by** an independent tester, a model, once, among reports with rows taken out at random.

**How it showed.** Stripe had withdrawn a dispute's money and given it back. The report had neither row, and `reconcile` exited with 0.

**Cause.** The two rows add up to nothing, and any return was allowed to have no row, since the ledger may hold and give back
what a processor never took. But Stripe's notices count the dispute's balance transactions.

**Fix.** If a dispute with such transactions has wholly come back, its period needs a row for that return.

A new tester, a model, found three orders of events in which that pair made no step in the ledger, so it still passed. A dispute that
began after a period's first `--lateness` now also needs as many rows as Stripe had counted movements by that period's end. In one of those orders the journal
never had that count, since the dispute was won already. From cluster version 7 it records such a notice, with no entries
(`StripeFetchedDisputesTest.theJournalHearsOfMovementsThatAreListedOnlyAfterTheWin`).

**What did not work.** That count was first applied to older disputes too, by how much it had grown. The same tester showed that this failed a
right report, since the journal had never counted the earlier withdrawal (`aWithdrawalThatNoFactCountedMayLieInAnEarlierPeriod`). So an
older dispute's pair that made no step is missed, unless the run covers the dispute's beginning.

**Tests.** `JudgeDisputesTest.aWonDisputeNeedsItsRowsIfStripeHasBookedThem`, and the test after it.

**Cost.** A dispute that was both withdrawn and won just before `--from`, and heard of just after, is now excused where it passed.
Notifications in the ledger's own format do not say whether money moved, so there a missing pair still passes. Its net is right.
