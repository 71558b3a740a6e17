# Silent connections to the peer port could use up a node's file descriptors

**Found by** a developer, a model, who looked for [the acceptor's mistake](closed-connections-keep-descriptors.md) elsewhere.

**How it showed.** Nine hundred connections that sent nothing, as from a pool with the wrong port, took all 400 descriptors of a node. It accepted no caller
until they had timed out, and a store that had opened a file just then would have halted its replica.

**Cause.** The peer port accepted every connection, and gave each five seconds to greet.

**Fix.** Those that have not greeted get a sixteenth of the descriptors. Further ones wait in the kernel's backlog.

**Test.** `HardshipTest.paysAndFlushesBesideMoreBadCallersThanItHasDescriptors`, and `MeshOverSocketsTest.aConnectionThatHasGreetedOrGoneLeavesRoomForTheNext`.

**Cost.** While that share is full, a peer that connects anew waits too. Connections that have greeted are not affected.
