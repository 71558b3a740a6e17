# Leaps and lags of ledger time were kept for ever

**Found by** the fixer who listed [the bounds on memory](../memory-bounds.md), a model.

**How it showed.** It was read in the code. Each full stop and each jump left a row, which every replica held in memory and read again for each rehearsal.

**Cause.** Nothing dropped them, since a hold's place in its index depends on the sum of all earlier leaps.

**Fix.** No hold lives longer than 366 days of time that was seen. From cluster version 5, a tick that has released every due hold drops one row of each kind that is older than that. The next leap takes over the length of the dropped one, so every sum that an open hold needs stays the same.

**Test.** `HiddenStopsTest.whatIsKeptOfStopsAndJumpsEndsWithTheLongestHold`.

**Cost.** None that was seen. The bound is a year's faults, and not a number of rows.
