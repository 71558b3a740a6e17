# `reconcile` left right reports excused though it had both neighbours

**Found by** an independent tester, a model.

**How it showed.** Of 20,000 dense right histories, 1,506 were still excused with all earlier and later rows as their
neighbours. Such a run exits with 3.

**Cause.** Nothing said how far a neighbour reached, so its net often fitted two standings at the edge, and its silence
proved nothing.

**Fix.** Two rows of a neighbour show by their dates how far it reaches. If that is past the whole part, its net gives
the standing. With only the adjacent periods as neighbours, 611 histories stay excused. One run over their periods
decides them. A trial in which every neighbour was known to have everything left 41.

**What did not work.** The trial with short neighbours found an older fault. A dispute that is heard of within the
lateness of an edge may have been booked twice as long before it. A shorter report was taken to show that it was not,
and a dropped reversal then passed. That excuse now needs a report that is seen to reach so far.

**Test.** `VerdictsTest.neighboursThatAreSeenToCoverAPaymentBearOutMore` and
`aShortReportBeforeDoesNotShowThatADisputeWasNeverBooked`.

**Cost.** A dispute that was opened just before the period and booked in it stays excused if the report before has no
dates.
