# A clock that was under 10 s behind was guessed to be right

**Found by** an independent tester, a model, on real processes.

**How it showed.** Beside a dead node, two nodes restarted. Payments were then dated 8 s early, and `status` blamed the right clock.

**Cause.** If nothing decided between two clocks at most 10 s apart, the earlier was taken and remembered.

**Fix.** That rule is gone. Requests get 503, and `status` names both clocks.

**Test.** `TwoClocksTest.aClockThatIsOnlySecondsBehindIsNotGuessedToBeRight`.

**Cost.** That wait now begins at a difference of one second.
