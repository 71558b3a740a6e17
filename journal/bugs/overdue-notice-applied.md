# A notice that had waited over a day was still applied

**Found by** the tester of the core, a model, as a lead.

**How it showed.** With a day of two hours and clocks that were stepped quickly, a few notices in a hundred were applied after 1.4 days.

**Cause.** Only the janitor gave notices up, and a payment took whatever still waited. The tester's day passed in seconds, so the payment sometimes came first. With a real day the gap is a second, or up to ten minutes if a million keys wait. 0.4.0 has the same code.

**Fix.** From cluster version 5, a key's first claim, and a further notice, first list what has had its time. They go by the janitor's own verdict.

A new notice also [restarted the day of those before it](new-notice-restarts-the-day.md).

**Test.** `CasesTest.aFactIsNotAppliedAfterTheWindowEvenIfNoSweepHasComeToIt`.

**Cost.** While any notice waits on a shard, a new key there looks once more for its own.
