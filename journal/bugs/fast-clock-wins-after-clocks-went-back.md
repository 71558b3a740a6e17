# A fast clock won a tie while ledger time was ahead

**Found by** an independent tester, a model, on real processes. No release had it.

**How it showed.** All clocks were put back 20 s, and a node died. The other two restarted, one of them three days ahead, and ledger time followed that one for good.

**Cause.** [Of two clocks](../two-clocks.md), one that was behind ledger time was taken to be wrong. But right clocks are behind it after any step back.

**Fix.** The clock must be behind the last entry's date too, and further from it than the other.

**Test.** `TwoClocksTest.aFastClockDoesNotWinBecauseLedgerTimeIsAheadOfTheRightOne`.

**Cost.** A few more ties wait for an operator or a third node.
