# Beside a dead node, one slow clock backdated payments after an outage

**Found by** an independent tester, a model.

**How it showed.** One node was dead and one an hour behind. After the third had been down for 70 s, every payment was dated 74 s before it was sent.

**Cause.** An entry's date was the earlier of two clocks. Ledger time [kept the stopwatch's pace](one-clock-behind-slows-time.md), but never made up a stop.

**Fix.** The date is the clock that fits [the last agreed time](../two-clocks.md). If nothing shows which is right, the shard answers 503.

**Tests.** `TwoClocksTest`, with outages that one node ran through, and with some that neither did.

**Cost.** In the last case a shard waits for a third node or a corrected clock, even if the wrong clock is ahead, where it used to be right by luck.
