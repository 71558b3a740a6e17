# A real stop is taken for a leap

This is **open**.

**Found by** an independent tester (a model), on real nodes, in the fix for [fast clocks](fast-clocks-release-withheld-sales.md).

**How it shows.** All machines are off for five days, with no time daemon. The operator adds shards, or finalizes version 9, and only then runs `cluster advance-time`. Sales from before the stop count as five days younger
than they are, so a payout that is due gets 402. It errs on the safe side, so the fix stays.

**Cause.** `FalseTime` notes the time that a stop is owed only in the entry after it. A shard that did not exist then, or was at version 8, has no such note, and takes the confirmed date for a leap.

**The plan.** A shard's first entry of version 9 should believe the dates, as version 8 did. A new shard must not, or it would miss a real leap. Its sources should send what they are owed with `OfGaps`.
The judge's model, `ExpectedLeaps`, has the same mistake, and must first get a bound by the jumps that were really made.

**Test.** Two expected failures in `LeapsAndRestartsTest`.
