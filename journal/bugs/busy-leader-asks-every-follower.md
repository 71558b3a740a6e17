# A busy leader had both followers answer nearly half of its reads

**Found by** the developer of [confirmed answers](leader-answers-from-a-wrong-row.md), a model, following a tester's lead that reads under overload waited for seconds. No release had it.

**How it showed.** Three nodes of one core each were loaded flat out on a crowded machine. Counters in a patched build showed that about four polls in ten went to the second follower too, which added work where there was least time for it.

**Cause.** The first follower had a fixed 25 ms. The second was also taken for slow as soon as it had been asked, since its wait was counted from the first's.

**Fix.** The first follower has four times as long as is usual, between 25 and 250 ms, and each follower's wait is counted from its own question.

**Test.** `ReplyVerifierTest`.

**Not shown.** In one run after the fix, under 2% of polls asked both, and the rate and the reads' waits were like those of 0.4.0 in the next run. But the machine's load changed from run to run, and the old code also did well when that was lower.
So it is not known how much of the tester's slowdown this explains.

**Cost.** On a busy shard, a follower that falls silent can hold up answers for up to 250 ms, once.
