# The Python and TypeScript clients never got an answer that took over 4 s

**Found by** an independent tester, a model.

**How it showed.** Behind a proxy that delayed answers by 5 s, both were unknown after 30 s, and Java had its answer after 10 s. Neither could read a
page of 606 KB at 100 KB/s.

**Cause.** Every attempt had the same time, and the bytes of an unfinished line counted as silence.

**Fix.** An attempt's time doubles after each of the call's first two timeouts. The count is the call's and not the link's, so nothing has to decide
when to reset it. More bytes of a line restart the stream's wait. `stream.mjs` stays simple, and waits 10 s.

**Test.** `NetworkScenariosTest.aClientGetsAnAnswerThatTakesLongerThanItsFirstAttempt` and `aClientReadsAPageThatTakesLongerThanAnyAttemptToArrive`.

**Cost.** With one URL, a retry that meets another silent node waits 8 or 16 s, as Java's does.
