# A join stalled for ten minutes after a jump of the clocks

**Found by** seed 92003002951 of the simulation of losses.

**How it showed.** Every shard served, but a command had not ended two minutes after the last fault.

**Cause.** The clocks had jumped by two days. No join token of one day was judged while that jump was in doubt, which lasts ten minutes, and a new token fared no better. The forced quorum had no part in it.

**A wrong turn.** At first the simulated operator was made to wait those ten minutes, which fixed nothing. It waits two again.

**Fix.** From cluster version 9, a token that the jump may have expired is refused at once, with the advice to make a new one. A new token notes the jump that is in doubt, which cannot age it, and works at once.

Ageing tokens by the monotonic clock alone was weighed. That clock stands still while a machine is suspended, so an expired token would then get the cluster's secrets.

**Test.** `StalledCommandTest.everyCommandEndsAfterAForcedQuorum` and `JoiningTest.aJumpOfTheClocksEndsEarlierTokensAndANewOneWorksAtOnce`.

**Cost.** A token that is made during the doubt ends with it, within ten minutes, if the jump is longer than its life.
