# A zone that failed while its replica was replaced stopped the shard

**Found by** an independent tester (a model). It had been a documented limit.

**How it showed.** The old and the new replica both voted, and their zone was lost. Two of four voters were left, and the shard waited for the zone. Nothing was lost.

**Cause.** Members changed by single steps, so one zone had half of the votes for a while.

**Fix.** From cluster version 9 the two share one vote, by [joint consensus](../replacing-a-voter.md).

**Test.** `ZoneLostInAMoveTest`, `QuorumRulesTest.aVoterAndItsSuccessorShareOneVote` and `AdversaryTest.norDoesOneInWhichVotersAreReplaced`.

**Cost.** A new field in the members of a log entry and a checkpoint, while a joint lasts. A quorum is counted twice for that time.

**A gap in the fix.** A second tester, a model, lost the zone while the third replica was an uncompared copy of the leader. `Poll.judge` counted four voters, so two that ran were not most,
and the leader's proof never decided. Those that run must now be most of the voters without either of the pair, as for a commit. Taking the lesser of voters and replicas would not do, since a leader
and its heir would then be most (`ZoneLostInAMoveTest.theyServeThoughOneIsAFreshCopyOfTheOther` and `PollTest`).
