# A lone copy waited for a second clock

**What happened.** A shard that the map lists with fewer members than usual dates no entry by one clock. An order on its last copy waited for two minutes and was declined, however often it was given.

**How it showed.** The whole-node simulation lost two founders of a new shard.

**Fix.** A quorum that has been forced, or is about to be, may always go by one clock. `ReshapingTest.aNewShardCanBeForcedOnItsLastFounder` has the story.
