# A node with many loops still cut off arriving requests and kept idle connections

**Found by** an independent tester's (a model's) script for [an earlier bug](full-node-cuts-new-callers.md), which failed about half the time on a busy machine.

**How it showed.** At the limit of connections, 4 to 9 of 150 arriving requests were cut off, while over 300 idle connections were kept. With a node that saw 32 cores, three runs of four failed. With five cores, none of three did.

**Cause.** The limit is the node's, but only the loop that got a new connection closed one for it, and it keeps half of its own for known callers. With many loops, each has few connections, and one that got more than its share of the new ones ran out.

**Fix.** Over the limit, a new connection goes round the loops until one closes a quiet connection for it. Only if none can is a stranger evicted. Four runs of four then passed.

**Test.** `GreedyCallersTest.anIdleConnectionOfAnyEventLoopGivesWay`.

**Cost.** Over the limit, a connection that finds no room visits every loop once.
