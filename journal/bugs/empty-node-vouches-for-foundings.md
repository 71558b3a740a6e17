# A node on an empty disk vouched that a new shard had never started

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** The last copy of shard 0 was on a drained node, and the operator's map listed shard 1 as about to start. Shard 0's nodes came up empty before shard 1's did. The forced survivor took all slots, so 16 acknowledged
payments were gone and their keys paid again.

**Cause.** A leaving survivor takes the word of a node that was staying, since each of those is told of a founding. A node that has lost its disk has forgotten that, and then learns the survivor's old map by gossip.

**Fix.** A node that starts with no readable saved map marks its map as in doubt, on its disk, until it has read the map from a shard 0 that serves. Meanwhile it reports no saved map, and neither the recovery of the map nor
the check of a survivor's last entries counts its word.

**Test.** `ForcedMapTest.nodesOnEmptyDisksDoNotVouchThatAShardWasNeverFounded`.

**Cost.** Such a node reads the map once. A survivor whose only company is emptied nodes waits for one that has kept its disk.

**What that left.** A node that runs 0.4.0, or runs on an old copy of its disk, [cannot say that it has forgotten](old-disk-vouches-for-foundings.md).
