# A takeover missed old nodes that woke just before its claim

**Found by** a tester, a model, in 1 of 13 runs on real processes.

**How it showed.** The old nodes acknowledged payments for some seconds, and the takeover succeeded without them.

**Cause.** A leader that was elected just before the claim found it when it looked for the end of the archived log, and so uploaded nothing. It served until the next regular reading of the claims.

**Fix.** A replica that is stopped while its shard serves [disputes the claim](../disputing-a-claim.md), which has a takeover or a forced quorum declined.

**Test.** `WakingNodesTest`, in which ten cases failed first.
