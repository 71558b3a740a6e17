# A stop was taken for proof that the later of two clocks was right

**Found by** the tester of the core, a model, in the code. It is shown in the simulation of whole nodes.

**How it showed.** One node was down, and another's clock was 5 s ahead. The two stopped for 4 s, and the third returned just after them. A hold was then captured after `expires`.

**Cause.** [A tie proves real](tied-clock-excuses-late-capture.md) if ledger time leaps by about as much in the two seconds before it ends. The stop's leap was one such.

**Fix.** A tie is noted again at each leap of the date that it outlives, and only a leap after that note can prove it.

**Test.** `LedgerTimeTest.norIsAStopTakenForProofOfAClockThatIsAheadByAsMuch`.

**Cost.** One small row for each such leap.
