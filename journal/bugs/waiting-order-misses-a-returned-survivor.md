# An order that waited for another shard missed a survivor that had come back

**Found by** seed 91001002049 of the losses, on 19aede19.

**How it showed.** A lone survivor was lost, and another node took the archive's copy and an order, which waited for a second shard. The survivor came back with more of the log, and ran for ten seconds.
The order still took it for gone, and the second shard counted on that order. From then on the longer copy lacked a forced quorum and held up the shorter, so the shard was never forced.
In the scripted story both orders are obeyed, and **an acknowledged payment is lost** that a running node held.

**Cause.** An order asked the nodes only for its first 5 s, and could then wait for two minutes. After that it noticed only a node that sent it a message of Raft. A sole voter sends none.

**Fix.** For as long as it is open, an order goes on asking every node that has not agreed. One that returns can object, and is waited for while it opens its files.

**Test.** `WaitingOrderTest`, which lost the payment before the fix. The seed passes with the fix laid over its commit.

**Cost.** Ten small requests a second to each absent node while an order waits. A node that returns just then can decline an order on which another shard has counted, as other returning nodes already could.
