# Beside a dead node, one wrong clock admitted an expired join token

**Found by** an independent tester, a model.

**How it showed.** A node that was two days behind handed the cluster's secrets to a token that it had refused as expired a minute before. A year ahead, it refused a fresh token, and made one that lasted 366 days.

**Cause.** With fewer than three clocks, the cluster's time fell back on the node's own.

**Fix.** A token is judged only if every known clock gives the same verdict, and gets 503 otherwise. A new one is dated by [the last agreed time](../two-clocks.md). `advance-time` and the date of a rescue key went by the node's own clock too, and now go by the cluster's.

**Tests.** `TwoClocksTest.aWrongClockDecidesNothingAboutAToken`, which also joins once the clock is corrected.

**Cost.** Beside a dead node, a clock that is wrong by more than a token's remaining life must be corrected before a node can join.
