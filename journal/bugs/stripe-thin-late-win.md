# A late win in thin events was a contradiction

**Found by** the tester of connectors, a model.

**How it showed.** Thin events reported a dispute as lost and later as won. The money was right, but a contradiction was listed.

**Cause.** A thin event's time is text, and was read as 0. Its own time would not do either, since the fetched state may be much
later than the event.

**Fix.** The text is parsed, and a fetched dispute is dated by [the earliest time that its fetch can have had](thin-dispute-outlasts-dismissal.md). Of two reports that say the same of a dispute,
the later time is kept.

**Test.** `StripeDisputesTest.aLateWinIsNoContradictionInThinEvents`.

**Cost.** None.
