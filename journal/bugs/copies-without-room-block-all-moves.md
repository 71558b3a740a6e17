# Two copies that lacked room blocked every other move

**Found by** an independent tester (a model), as a lead from reading the code. The simulation then showed it.

**How it showed.** Two new nodes had no room for their first replicas. A third had room, and was never given one. The rebuild of a dead node's replicas goes through the same limit.

**Cause.** Only a quarter of the nodes, or two, receive copies at once. The limit counted each copy that the map lists, even one that had not begun and would not until an operator came.

**Fix.** A leader that meets the limit asks the receivers, every 30 s, and leaves out the copies that say that they lack room.

**Test.** `FullDisksTest.copiesThatLackRoomHoldUpNoOther`.

**Cost.** When room is added, those copies run beside the others, above the limit. A shard still moves one replica at a time, so its own other moves wait behind its copy that lacks room.
