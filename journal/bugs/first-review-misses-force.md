# A forced quorum that lost the first review of the keys was not reviewed

- **Found by** a tester of the fixes to API keys, a model.
- **How it showed.** A replica went down before the upgrade, and a key was revoked through a node of 0.5.0. That replica was later forced,
  and the key paid.
- **Cause.** With no record of a review, a forced quorum was taken for one of an earlier release. But it can lose that record itself.
- **Fix.** With no record, the keys are reviewed if shard 0's leader reports that it is the only copy, as it is from a forced quorum until
  its repair. Reviewing always would turn off the keys of a working cluster at its upgrade.
  The survivor also writes a record that calls for the review, before it lets shard 0 be copied again (`KeyReview.makeDue`). So the review
  happens however late the first node begins to serve.
- **Test.** `KeysAfterLossTest.aQuorumThatLostTheFirstReviewIsReviewedUnlessItHasBeenRepaired` and
  `aRevokedKeyStaysOffThoughTheQuorumWasRepairedBeforeAnyReview`; `ForcedMapTest.theKeysAreMarkedForReviewBeforeShardZeroHasASecondCopy` and `MapRecoveryTest`.
- **Cost.** A forced cluster that is upgraded while shard 0 still has one copy has its keys reviewed.
- **In 0.6.0** one rule replaces all that: a review is due while the key table counts fewer forced quorums than shard 0. The separate register and the question to the leader are deleted,
  and a read of the keys takes two queries in place of three. A quorum that a release before 0.5.0 forced is thus reviewed at the upgrade, even if 0.5.0 passed it over. It has no rescue, and it
  may be older than the other shards' lists of revocations, so those vouch for nothing and every key goes off. The tests are `KeysAfterLossTest.aKeyThatAReleaseBefore050BroughtBackIsTurnedOffByTheUpgrade`
  and `listsThatWereBegunAfterAnOldReleasesForcedQuorumVouchForNoKey`, and `EarlierReleasesTest` on real directories.
