# Lost nodes took one empty store for their archive

**Found by** a developer (a model), and listed as open in [an earlier entry](bare-mount-point-passes-for-new-archive.md).

**How it showed.** Nodes were lost before the map had recorded the archive's identity, and a survivor was forced. They returned to one empty store, agreed on it, found no fence, and paid the same money again.

**Cause.** That most nodes see a store shows that they share it, and not that it is the one that they had.

**Fix.** [Such a store counts only if it holds the shard's log, or no node of the shard has used another.](../three-answers.md#an-empty-store)

**What failed.** A seed then waited for ever on the right store, whose origin and only chunk were damaged. So a store is known by every identity that is stamped on it, and its log counts even if it cannot be read.
`soDoesOneWhoseOriginAndLogAreDamaged` and `soDoesOneThatStopsJustBeforeItsFirstChunk` cover such needless waits.

**Tests.** `UnrecordedArchiveTest.lostNodesThatReturnToOneEmptyStoreDoNotPayBesideTheSurvivor`, which was an expected failure, and `norDoTheyIfTheOnlyNodeThatReachedTheArchiveHasForgottenThat`.

**Cost.** A few empty files in `data/archive-uses/`. Below cluster version 9, a cluster that stops before its first upload needs `skip-archive`.
