# After a survivor of 0.4.0 was forced, the next node of 0.5.0 turned off every key

**Found by** the tester of [the fix that turns root off](root-revoked-for-good-returns.md), a model. No release had it.

**How it showed.** Shard 0 was forced in the middle of an upgrade, on a node of 0.4.0. When the upgrade went on, the review turned off every key and root, and no new key worked.

**Cause.** A survivor of 0.4.0 does not hand the command's new key to shard 0, but root was turned off all the same.

**A first fix that moved the bug.** Root was left on when no new key had been handed over. A revoked root then returned, and a survivor that knew of the revocation still left no admin key.

**Fix.** Root is turned off as after any survivor. A node that then reads a table with no working admin key makes one, writes its secret to a private file in its own directory, and only then adds it
(`KeyReview.keepAdmin`). The first key that is added wins. The log and the 401 name the file. Whoever can read it can read the cluster's secret beside it, so it grants nothing new.
The tester of this fix, a model, read that a node would also make one while the nodes get a new root key in turn. It now does so only if shard 0 has been forced (`noNodeMakesAKeyUnlessAQuorumWasForced`).

**What was not chosen.** The survivor could hand the printed key over once it is upgraded, but another node may review first, and 0.4.0's command prints none. A key derived from the cluster's secret and the count of forced
quorums would be the same for rival survivors, so a revoked one could return.

**What stays.** Nodes of 0.4.0 review nothing, so the key works while only they run. If the survivor never heard of a node of 0.5.0, its forced quorum looks like any from years before. Reviewing those
[would stop the payments](first-review-misses-force.md) of a working cluster at its upgrade.

**Test.** `AdminKeyAfterLossTest.aNodeLeavesAKeyIfTheSurvivorRanTheReleaseBefore`, `anAdminKeyWorksIfThatSurvivorKnewThatRootIsRevoked` and `orIfOnlyAnotherShardKnew`.
`KeysAfterLossTest.aKeyThatTheReleaseBeforeBroughtBackOnItsOwnIsTurnedOffByTheUpgrade` shows what stays, and is expected to fail.

**Cost.** One secret lies on a node's disk until the operator deletes it. A root that was never revoked is off until it is turned on with that key.
