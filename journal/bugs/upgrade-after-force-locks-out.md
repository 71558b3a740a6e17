# After a survivor of 0.4.0 was forced, the next node of 0.5.0 turned off every key

**Found by** the tester of [the fix that turns root off](root-revoked-for-good-returns.md), a model. No release had it.

**How it showed.** Shard 0 was forced in the middle of an upgrade, on a node of 0.4.0. When the upgrade went on, the review turned off every key and root, and no new key worked.

**Cause.** A survivor of 0.4.0 does not hand the command's new key to shard 0, but root was turned off all the same.

**Fix.** Root is turned off only if a new key can take its place.

**What stays.** On such a survivor a revoked root can return, and one that stays revoked can leave no admin key. Mending that would need a change to 0.4.0. Its node could hand the key over once it is
upgraded, but another node may review first, and nothing then says which forced quorum the key was for.

**Test.** `KeysAfterLossTest.rootIsNotTurnedOffWithNoNewKeyToTakeItsPlace`. `alsoIfTheSurvivorRanTheReleaseBefore` is expected to fail.

**Cost.** None.
