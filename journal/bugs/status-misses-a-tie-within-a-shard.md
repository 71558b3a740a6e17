# The status did not name two tied clocks of one shard

**Found by** seeds 130051000142 and 130051000320 of the losses.

**How it showed.** A shard's two remaining voters had restarted with different clocks, so it rightly answered nothing, and another shard's force request waited for it for ever. The runbook says that `status` names both nodes.
It did not, and under 5 s it named no clock at all.

**Cause.** The status looked for a tie among all the nodes that it hears, and a third ran. A shard takes its time only from its own.

**Fix.** While some shard cannot be read, the status compares the clocks of each shard that has two running nodes. The simulated operator corrects the clocks in that case too, if the leader indeed has no time.

**Test.** `ClusterStatusTest.namesTheLastTwoNodesOfAShardIfTheirClocksDifferWhileSomeShardCannotBeRead`.

**Cost.** It also names two such clocks if their nodes can still tell which is right, and another shard is down.
