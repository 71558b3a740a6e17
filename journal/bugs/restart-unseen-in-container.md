# `force-quorum` could not see that a node in a container kept restarting

**Found by** the tester of the operator's tools, a model, by reading. No release had it.

**How it showed.** In a unit test only. With the same process id after a restart, a second command would give one more plain order, which the next crash voids, and would not [repeat it](crashing-survivor-cannot-be-forced.md).

**Cause.** The command told one start from another by the process id, and took the uptime from the process with that id. In a container the id is always the same, and on the host it names another process.

**Fix.** Both come from the time at which the node last wrote its `pid` file, which it does at each start.

**Test.** `ForcedQuorumOrdersTest.aRestartIsSeenThoughTheProcessIdIsTheSame`. It has not been tried in a container. A command that runs inside the node's own container ends with it, so give this one from the host.

**Cost.** The uptime now depends on the date. A step of the clock can end the repeating early or prolong it, and changes nothing of what an order says.
