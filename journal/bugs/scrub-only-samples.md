# The scrub only sampled a long journal

**Found by** the developers, who had listed it as a limit.

**How it showed.** With the size of the sample set to nothing, the scrub never found a wrong past balance or a lost state of a payment. On a shard of 100 million records it would have looked at one in a thousand each time.

**Cause.** Those checks read from all over the journal. A pass also reads as many records as are new in each step, so that it ends under any load, and so it could not afford them.

**Fix.** After a scrub of a long journal, a thorough one begins, which samples nothing up to that point. That part does not grow, so it gets only its share of the 2%. The quick scrub goes on hourly beside it, since it tests the files.
A restarted node also recalls its findings before it serves, and no longer a second or two later.

**Tests.** `DamageTest.theScrubOfALongJournalLeavesNothingToASampleEither` and `aFindingOutlivesARestartUntilAScrubNoLongerFindsIt`, in the audit's tests.

**Cost.** The quick scrub has half its time while both run. The thorough one takes up to a 64th of the heap, and starts again after a restart. By the speed of `verify`, it needs about two days for 100 million records, if the node has one shard. That was not timed.

**What is left.** Facts, exceptions and the bodies of keys are in no record, so only another replica can contradict them. The indexes follow from the journal only through the code that posts.
An election may still choose a replica that has a finding. It hands over at once, and its answers need a follower like any leader's.
