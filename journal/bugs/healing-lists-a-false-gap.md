# Healing listed a gap for a day whose events were all applied

**Found by** a reviewer of changed tests, a model.

**How it showed.** A dropped refund by key was healed in time. Once its key had expired, a later sweep listed its day.
`LateEventsTest` had been changed to demand that.

**Cause.** A sweep could not tell such an event from one that was listed late.

**Fix.** Sweeps note each event by key that they deliver, for 33 days, in 256 registers of shard 0. Only an event that
is not there lists its day.

**Test.** `LateEventsTest.anAppliedEventWhoseKeyHasExpiredMovesNothingAndIsNotListed`, which is as strict as it first
was, and the test after it.

**Cost.** A read of shard 0 for each such event in each sweep, and at most one write. The registers hold 262,144 events
in about 3 MB, of which payments' own may take half. Beyond that, the false gap returns.
