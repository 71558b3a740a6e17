# A takeover succeeded without a payment that woken nodes had acknowledged

**Found by** an independent tester (a model).

**How it showed.** Paused nodes woke while a takeover watched, acknowledged a payment, and were killed before they uploaded. The takeover exited with 0. In the simulation, nodes whose partition healed did the same.

**Cause.** A fence's writer saw only uploads and disputes, and a new leader pays before it makes either.

**Fix.** [A shard that has been away notes its election in the archive first.](../three-answers.md#a-note-before-an-election) A new note declines the takeover or the force request.

**Test.** `WakingNodesTest.nodesThatPayAndDieBeforeTheyUploadHaveATakeoverDeclined`. Three of its four cases failed first.

**Cost.** One write before such an election, which after a full stop must succeed.
