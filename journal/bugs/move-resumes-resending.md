# A move of slots undid the end of the resending

**Found by** a developer, a model, by reading.

**How it showed.** In a script, a move's last page was read before `cluster end-resending` and arrived after it. Its target then waited for lost requests again.

**Cause.** The page says that resending is under way, and the target took that for a new loss.

**Fix.** Only a shard that has never heard of a loss or an end takes a source's word. Any other hears of a loss from the forced shard, whose slots cannot leave before that. The end is also written to shards that have never waited.

**Test.** `ResendingTest.aPageOfAMoveThatWasPackedBeforeTheEndDoesNotUndoIt`.

**Cost.** None.
