# With one node down, a clock that was behind slowed ledger time

**Found by** the tester of the core, a model.

**How it showed.** One node was dead, and another's clock was an hour behind. Ledger time lost a second in every 64. After two minutes a read as of a second ago got 400, and transfers were dated before they were sent.

**Cause.** An entry's date is the earlier of two clocks, and ledger time ran slow as if most clocks had gone back.

**Fix.** From cluster version 5, ledger time keeps the stopwatch's pace for as long as that leaves it no later than the later clock. It still makes no leap on one clock's word, so it lags by any stop that happens meanwhile.

**Test.** `LedgerTimeTest.withOneNodeDownAClockThatIsBehindDoesNotSlowLedgerTime`. `aHoldKeepsItsLifeWhenTheThirdClockProvesTheLaterOneRight` needed the lag that this bug made, and now gets one from two stops.

**Cost.** Ledger time that is ahead of the right clock does not fall back while a node is down and the other's clock is further ahead.
