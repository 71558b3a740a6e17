# A simulated operator's command seemed to stall after a forced quorum

**Found by** seed 92003002951 of the simulation of losses.

**How it showed.** Every shard served, but a command had not ended two minutes after the last fault.

**Cause.** The clocks had jumped by two days. No join token of one day is judged while that jump is in doubt, which lasts ten minutes. The forced quorum had no part in it.

**Fix.** The simulated operator's two minutes start once no running node doubts a jump ahead, or after ten minutes at the latest. The seed's checks of money now run.

**Test.** `StalledCommandTest.everyCommandEndsAfterAForcedQuorum`.

**Cost.** None in the product.
