# A shard that was added under wrong clocks refuses a capture once they are right

**From cluster version 6 this wait is [the rule](../hold-ages.md) for any hold that a jump has carried past its time.** **Found by** the simulation of bare shards, in seeds 22011242 and 22092834 of 100,000, and that of whole nodes in seed 23002592.

**How it shows.** All clocks went four days ahead, and ledger time followed. A shard was added, and a hold of one day was placed on it. The clocks went further ahead, and were then put right. Every capture of the hold got 503.
The same happens to an older hold if the clocks are ahead when the cluster reaches version 5, since a shard's notes of them begin then.

**Cause.** A step ahead [may be a stop](clocks-behind-hide-a-shards-stop.md), unless the clocks return to where they once were. This shard never saw them there, so it cannot rule out that four days have passed.

**Why it stays.** The refusal is the safe side, and the hold can be voided. A fix would hand a new shard the older shards' notes of the clocks, which changes the protocol of a move. That was not tried.

**Test.** `HiddenStopsTest.aHoldOnANewShardWaitsIfAJumpHasCarriedItPastItsTime` and `aHoldWaitsIfTheClocksArePastItsTimeAtAnUpgrade`.
