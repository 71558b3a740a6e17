# A hold outlived a partition of over a minute

**Found by** an independent tester, a model, on real processes.

**How it showed.** After three running nodes had been apart for 65 s, an expired hold read as open for 31 s more.

**Cause.** No replica carried the stopwatch over more than a minute, since its own monotonic clock might have jumped.

**Fix.** It does if one replica ran throughout and a second machine's monotonic clock measured the outage too. The shorter measure counts. What a replica has only heard counts as no second measure.

**Test.** `LedgerTimeTest.aLongOutageThatTwoMonotonicClocksSawDoesNotLengthenAHold`, and `HoldTimingTest` for a single witness.

**Cost.** Such an outage now counts towards keys' retention too.
