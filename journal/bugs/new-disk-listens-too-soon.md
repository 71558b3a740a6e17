# A node with a new disk listened before it had found its leader

**How it showed.** On a busy host, `NewDiskTest.anotherNodeMayStopAsSoonAsTheNodeWithTheNewDiskListens` got 503 for 20 s. No answer was wrong. It failed at the first try on two cores beside eight busy loops.

**Cause.** A starting node waited only a second for a replica that finds no leader. The cold process took 2.6 s to hear from its peers, so it listened with an empty disk, long before the 20 s that the manual states.
Whoever then stopped another node left the shard with one replica that counts, and it stood still until that node was back.

**Fix.** A node with a new disk now looks for a leader for 10 s. Others still give up after a second, since after a power loss their other shards should serve at once.
A founder that starts long before the others listens 9 s later than it did, and has nothing to serve meanwhile.

**Test.** `NewDiskTest.aNodeWithANewDiskDoesNotListenJustBecauseItsPeersAreSlowToAnswer` failed before the fix. The older test is unchanged.

**What is left.** A node listens after 20 s however far its copy has come, so only `status` shows that another node may stop.
