# No command found the replaced node that had been forced

**Found by** the tester of the last fixes to recovery, a model. It came with [the fix for the last copy](last-copy-cannot-be-forced.md).

**How it showed.** The forced node served, but `status`, `keys list` and `cluster replace` could not reach the cluster.

**Cause.** `cluster wait` had taken the node's URL out of `cluster.json` when it was replaced.

**Fix.** `force-quorum` puts the URL back if that file lies beside the node's directory, and otherwise prints it with what to do (`ForcedQuorumOrders`).

**Test.** `LastCopyTest`.

**Cost.** None.
