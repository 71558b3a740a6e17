# The console showed false or stale figures

**Found by** an independent tester, a model.

**How it showed.** With two of five nodes dead it said that one was up. With its node paused it showed old figures as current for 16 s. It did not name a
partial capture's amount. Going back to a statement's first page gave other rows. One dead shard hid all exceptions. A note of spaces closed an exception. A
period that ended before it began removed the form.

**Cause.** Each page took the plain case for the only one. A node whose shard has no majority is `catching_up`, and was counted as down. Figures were marked
only when a request failed, after 15 s.

**Fix.** It counts every node that answers, marks figures once an answer is 2.5 s late, has a tile for the captured amount, keeps a statement's time from the
first click and says so, and lists the reachable exceptions with a warning. The API refuses a blank note. The form stays.

**Test.** In `ConsoleTest`: `countsANodeThatRunsThoughItsShardHasNoMajority`, `marksItsFiguresAsOldWhileItsNodeIsPaused`, `namesWhatAPartialCaptureCollected`,
`keepsTheFirstPageOfAStatementOnceARowWasOpenedAndSaysThatItIsEarlier`, `listsTheOtherShardsExceptionsWhileOneIsDown` and
`showsATrialBalanceThatClosesForAnyDates`. The three with faults stand in for them in the browser. Also `WholeRequestsTest.anExceptionsNoteMayNotBeBlank`.

**Cost.** None.
