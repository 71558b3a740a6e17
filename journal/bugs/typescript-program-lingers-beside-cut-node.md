# A TypeScript program could not end for 30 s while a node dropped packets

**Found by** an independent tester, a model.

**How it showed.** Its payments took 0.5 s, and it ended 30 s later.

**Cause.** A connect or a write that is under way keeps Node running, even on a socket that is unreferenced. The client probed the silent node every
second.

**Fix.** From 250 ms after its last call, the client probes no failed node, looks up no name, and closes each connection that is still connecting or
writing.

**Test.** `NetworkScenariosTest.aProgramEndsThoughOneOfItsNodesDropsPackets`.

**Cost.** An idle client learns that a node is back only at its next call. A look-up that has begun cannot be cancelled, so a silent name service
still holds the process for the resolver's timeout.
