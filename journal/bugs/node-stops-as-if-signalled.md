# A node twice stopped in good order, though the fault test had sent no signal

**Not reproduced.** **Found by** the developer of the [scenarios](../scenarios.md#wrong-guesses), a model, on a machine that others shared.

**What was tried.** A node stops in good order for three reasons only: a signal, the end of the process that started it, or a cluster version that it cannot serve. The fault test's own signals go to processes that it holds, and to no group. So the likeliest
cause is a signal from somebody else on that machine. No node stopped unasked in two fault runs, 22 scenarios and four half-hour runs.

**Change.** A node already logged the other two reasons, and now logs that it was sent a signal.

**Test.** `ManyShardsTest.growthRefusesMoreShardsThanTheHeapCanHold` ends by checking that line.
