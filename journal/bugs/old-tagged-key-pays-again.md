# A tagged key from before 0.3.0 paid again after a forced quorum

**Found by** the reviewer of what the project admits, a model.

**How it showed.** The survivor's log ends before the upgrade to 0.3.0, and the key's transaction survives on another shard. Sending the request again paid again.

**Cause.** Such a result keeps only the key's digest, and the claim belongs in the slot of its tag.

**Fix.** For results from before 0.4.0, the search makes a claim in the slot of each account of the transaction, which covers the tags that the manual suggests. For any other tag, such as
`{basket-7}`, it makes one under no slot at all (`KeyHash.UNKNOWN_SLOT`). A shard that has such claims looks there for every tagged key, and hands all of them on with each move.

That is a rule of version 5, and a survivor this old is at version 4. So an order on a log that no release after 0.3.0 has written to [finalizes the upgrade](paused-node-harms-version-4.md).

**Tests.** `MendingTest.aKeyThatHadAnotherTagBeforeResultsKeptTheirSlotsIsReplayed` and the two that follow it, and `UpgradeTest.forcingALogThatNoLaterReleaseHasWrittenFinalizes` in `consensus`.

**Cost.** Every look-up of a claim tests one field. A shard that has such claims reads one more row for a tagged key, and copies them in each move, until they expire. A shard's rows do not tell 0.2.0's
results from 0.3.0's, so both get such claims.

**What was turned down.** Refusing to force so old a log would leave only a restore to a cluster that loses two nodes in its upgrade from 0.3.0. An index on the executing shard misses a retry whose payer has moved.
A claim in every slot takes thousands of rows for each result.
