# Forcing a replaced node's copy brought a revoked root key back

**Found by** the tester of the last fixes to recovery, a model. It came with [the fix for the last copy](last-copy-cannot-be-forced.md).

**How it showed.** A dead node was replaced, and the root key's revocation then got 200. The other nodes were lost, the old node was forced, and root moved money.

**Cause.** The revocation is confirmed by every node that is still in the cluster, and the old node was not.

**Fix.** At first the command refused the order unless the node's root key was the one that the operator used. That passed if `cluster.json` still held the revoked key, or
if `node.json` had been edited and the node not restarted. Now the review [turns root off](root-revoked-for-good-returns.md) unless the running node's root key is the
operator's, and the command prints a new admin key.

**Test.** `RescueKeyTest` and `KeysAfterLossTest.norDoesItReturnIfTheSurvivorNeverHeardOfTheOperatorsKeyEither`.

**Cost.** See that page, which also says what stays.
