# Healing missed events while the clocks were ahead and the list had no `Date`

**Found by** an independent tester, a model.

**How it showed.** The cluster was ten minutes ahead. A refund that was listed on time was still missing after 45 s, with nothing in `status`.

**Cause.** Windows in the processor's future were empty, and were taken for complete.

**Fix.** For a list with no dates, the thorough pass goes back to its last window with an event, every `thorough_seconds`. It goes back at most 12 hours, since an older event must not wait for its key again.

**Tests.** `HealerTest.clocksThatAreAheadMissNothingThoughTheProcessorStatesNoTime`.

**Cost.** Such a list's last window with events is read again every five minutes. With clocks that are over 12 hours ahead, an event still waits for a sweep, with no alarm.
