# A new notice restarted the day of all that waited under its key

**Found by** a developer, a model, who saw that the promise had been reworded to fit this.

**How it showed.** A refund's notice was applied 1.6 days after its 202, since others had followed it under the same key. A steady trickle would keep it unlisted for any length of time, and healing
goes back only two days for what a forced quorum lost.

**Cause.** A key's notices shared one time, that of the latest. 0.4.0 has the same code.

**Fix.** From cluster version 5, each notice keeps the time of its first arrival, also when it passes to another shard. Those that have had their day are listed, and the rest wait on. The promise has its first wording again.
Those that version 4 parked share the time of the last of them.

**Tests.** `CasesTest.aLaterFactUnderTheSameKeyDoesNotMakeAnEarlierOneWaitLonger`, `MovedNoticesTest.eachFactKeepsItsOwnDayThroughAMove`, and two in `NoticeWorkTest`. `aFactThatIsAppliedAfterAMoveIsNeverListed` relied on the restart,
and now pays within the day.

**Cost.** One more small row for each notice after a key's first. A later fact can now be applied without an earlier one, as a refund without its charge's failure. The earlier one is then an `unmatched` exception, and is applied if it is sent again.

**A lead that was no bug.** A key's first claim lists up to 20,000 overdue notices in one step. That takes less work than applying them, which the payment would otherwise do in that step, and for which the limit was chosen.
