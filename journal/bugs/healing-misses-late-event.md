# A dropped event that was listed over five minutes late was never healed

**Found by** the developers, models. The manual admitted it.

**How it showed.** The thorough pass had gone by before the event appeared, so only `reconcile` found it.

**Cause.** No pass read a second again after `thorough_seconds`.

**Fix.** A third pass reads the undelivered events once more when they are 12 hours old.

**Test.** `HealerTest.theLatePassFindsWhatWasListedAfterBoth`.

**Cost.** One more request an hour, and one more repeat of each undelivered event. A list promises no bound, so
[later sweeps](../healing.md#events-that-are-listed-days-late) have since been added.
