# One wrong row of a copy stopped its shard beside a dead replica

**Found by** the developers, who had listed it as a known issue.

**How it showed.** A copy had another answer than its leader to one look-up, while the third replica was down. From then on every request got 503.

**Cause.** After a contradiction the leader stops counting its copies, since they may share the row that the objector lacks. It also stopped counting the copy that had objected, which plainly does not share it.

**Fix.** A copy that objects still counts. It goes on objecting to what needs that row, and the leader checks all its rows before it answers the rest.

**Test.** `SoleSourceTest.aShardServesIfOnlyItsLeaderHasCorrectedARow`.

**What is left.** If a write uses that row, the two digests differ, and the shard waits for its third replica, as it does for any two that differ. Their full checks could choose, but those miss some rows, and the third replica does not.
