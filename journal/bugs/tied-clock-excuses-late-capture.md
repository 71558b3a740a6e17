# One clock that had been ahead let an expired hold be captured

**Found by** the tester of [the fix that caused it](clock-behind-hides-full-stop.md), a model.

**How it showed.** A hold of 15 s was placed while one node was down and another's clock was an hour ahead. After a stop of 30 s, and with all clocks right, it was captured 22 s after `expires`.

**Cause.** The later of two clocks was logged like a jump of most clocks, so the shard kept it as a lag. It then took the stop for ledger time catching up with that lag.

**Fix.** An entry says whether only half of the clocks are ahead. Such a tie excuses a hold only for as long as it has lasted without a break. It proves real only if ledger time leaps by just that much as it ends, and no stop lies between.

The first fix let no tie prove real. The next tester, a model, kept a node down for five minutes beside a clock that was behind. When the node returned, holds could not be captured in the last 5 s of their lives.

Keeping no lag for a tie would have been simpler, but no short hold could then have been captured while it lasted.

**Tests.** `LedgerTimeTest.oneClockThatIsAheadNeitherStopsACaptureNorExcusesALateOne` and `aHoldKeepsItsLifeWhenTheThirdClockProvesTheLaterOneRight`.

**Cost.** If a tie ends in a full stop, the holds that were placed during it get no credit for the lag, and their captures get 503 that much sooner.
