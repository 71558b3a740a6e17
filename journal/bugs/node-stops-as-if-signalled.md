# A node twice stopped in good order, though the fault test had sent no signal

**Not reproduced.** **Found by** the developer of the [scenarios](../scenarios.md#wrong-guesses), a model, on a machine that others shared.

**What was tried.** A node stops in good order for three reasons only: a signal, the end of the process that started it, or a cluster version that it cannot serve. The fault test's own signals go to processes that it holds, and to no group. So the likeliest
cause is a signal from somebody else on that machine. No node stopped unasked in two fault runs, 22 scenarios and four half-hour runs.

**Change.** A node already logged the other two reasons, and now logs that it was sent a signal.

**Test.** `ManyShardsTest.growthRefusesMoreShardsThanTheHeapCanHold` ends by checking that line.

**Two gaps, found later by reading.** A node that was signalled while it started logged nothing. And `up` said nothing of a node that had ended by a signal, since it took every signal for its own stop. It now prints each node's reason
(`UpCommandTest.saysWhyANodeHasStoppedWhenSomethingElseSignalledIt`). It still does not start the node again, because people stop its nodes to test their programs, and start them by hand.
