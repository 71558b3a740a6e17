# `reconcile` takes every open dispute as booked

**Found by** a model, as a lead. Its fixer showed it on a real node. It rests on a guess of what Stripe sends and books.

**How it showed.** A dispute was opened with nothing withdrawn, prevented, and then reopened and withdrawn. The first report was `missing in report` and the second `differs`, if the edge lay between the opening and its
prevention, or between the reopening and its withdrawal. Both passed if the edge lay between the prevention and the reopening, and so did one run over both periods.

**Cause.** The ledger holds a dispute's money by its status while Stripe lists no balance transaction, and the fact does not say so. On a real node, this story left the same facts as one in which the money was withdrawn, given back and withdrawn again.
[The excuse of a dispute that is booked shortly after its news](reconcile-edge-never-excused.md) covers only the first opening.

**What was tried.** Two excuses were built, and swept over three periods with each row dropped, repeated and changed. Both were dropped.

| Excuse | More right sets of reports that passed | More wrong ones |
|---|---|---|
| A dispute that was later wholly reinstated may never have been booked | 27 | 66 |
| A reopening may be booked up to `--lateness` after its news | 27 | 69 |

No excuse can be right. A first report with no row is right if nothing was withdrawn yet, and a second that lacks that withdrawal is right if it was. A judge that passes every right report passes both, and so a row that no report has.
The second excuse would be no weaker than that of a first opening, but each such row is found today.

**Fix.** Such a dispute is [undecided](../three-verdicts.md).

**Tests.** `JudgeTest.aDisputeThatIsOpenAtTheEdgeWithNothingWithdrawnIsUndecided` and the one after it.
