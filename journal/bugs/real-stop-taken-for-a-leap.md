# A real stop was taken for a leap

**Found by** an independent tester (a model), on real nodes, in the fix for [fast clocks](fast-clocks-release-withheld-sales.md). No release had it.

**How it showed.** All machines were off for five days, with no time daemon. The operator added shards, or finalized version 9, and only then ran `cluster advance-time`. Sales from before the stop counted as five days younger
than they were, so a payout that was due got 402.

**Cause.** `FalseTime` noted the time that a stop is owed only in the entry after it. A shard that did not exist then, or was at version 8, had no such note, and took the confirmed date for a leap.

**Fix.** A shard that has measured nothing believes the dates. That is a new shard, and one whose first entry of version 9 finds a long leap unconfirmed, which version 8 would have believed too. A new shard would then miss a real leap, so
each move also brings the leap that its source has seen and not yet followed (`OfGaps.pendingLeap`). A move thus only ever makes sales younger, in whatever order it meets the confirmation.

The first plan was the reverse, to send what the source is owed. The target would then have had to take back a leap that it had noted, and to know that no other source had a claim on it.

**The judges.** `ExpectedLeaps` was the product's rule written twice, so it demanded this bug. It now knows the true time, and nothing of what a shard is owed: a gain of over ten minutes on the true time is a leap, and nothing else is.
Only a jump of the dates that fell into a stop may pass for time. Whole nodes may leave out no more than their clocks have been ahead of the truth. `TermsCheck` goes by the records' times, where it went by their days.

| Planted error | First seed of bare shards that catches it |
|---|---|
| A new shard is owed nothing (this bug) | 7 |
| Every stop is a leap | 7 |
| No leap is noted | 130000000002 |
| Leaps do not move with a home | 130000000002 |
| A stop makes a leap true that had been seen before it | 130000000362 |

The second was missed at first, since no seed confirmed the date after a real stop. Those seeds now end by adding a shard and confirming it. The right code passed 1,900 seeds whose dates jump, and 100 with a long stop.

**Test.** Four of `LeapsAndRestartsTest`, of which two fail if a move brings no pending leap. `TermsCheckTest.afterALeapSalesComeOfAgeInTheMiddleOfADay`.

**Cost.** One more field in a page of a move. A leap that began at version 8 ages sales, also if it is confirmed at version 9.
