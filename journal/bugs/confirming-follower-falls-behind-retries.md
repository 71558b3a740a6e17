# The only follower that could confirm fell ever further behind

**Found by** seed 61012854 of whole nodes, on 6a49b070.

**How it showed.** A shard had a leader, a new copy of it and a slow follower. It refused every request for minutes after the faults had ended.

**Cause.** The leader committed with the copy, and only the slow follower could confirm. Each answer was refused after two seconds and sent again, and the retries kept that follower from catching up. A replica that is behind cannot be compared with the copy either.

**Fix.** A leader logs nothing while an answer has waited half a second to be confirmed.

**Test.** `ProposalsTest.logsNothingWhileAnAnswerHasWaitedLongToBeConfirmed`. The seed passes on that commit with this alone, though it then plays differently.
