# A replica that had found its own rows wrong blocked its shard

**Found by** the developers, who had listed it as a known issue.

**How it showed.** A copy and its source differed from the third replica. They count once, so there was no majority, and the shard answered 503 until an operator forced it.

**Cause.** Only a majority of origins ended a dispute.

**Fix.** If all have been heard and there is no majority, each checks its rows against its journal. One with a finding gives way to most replicas, or to one whose check was clean and which has applied as much.
A lack of findings is not enough, since the other's check may only be slower. A dispute also ends when all agree, since three copies of one origin never make a majority.

Our first version condemned the replica on disk, as a majority does. Two condemned replicas elect nobody, and take no peer's state without a leader, which a test rightly demands.
So it only halts, and copies the peer that asks for its vote. After a restart the dispute comes again.

**Tests.** `DivergenceTest.aReplicaWithAFindingOfItsOwnGivesWayToACopyAndItsSource`, `DivergenceTest.aCopyOfAWrongLeaderDoesNotOutvoteTheSoundReplica` and `UntriedRowsTest.bothGiveWayOnceTheSoundReplicaIsBack`. The last two used to demand the stop.

**Cost.** The shard answers 503 for the length of a full check.

**What is left.** If a leader and its copy give different answers while the third replica is down, no digest differs, so neither checks its rows. [That stopped the whole shard too](dissenting-copy-stops-its-shard.md).
