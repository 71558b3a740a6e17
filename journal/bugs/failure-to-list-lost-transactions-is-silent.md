# A failure to list a shard's lost transactions was dropped without a word

**Found by** a reader (a model), as a lead.

**How it showed.** After a takeover, an old node could not write one shard's list. Its log said nothing, unless that was its last shard. A missing list also means that nothing was lost.

**Cause.** `UnarchivedTransactions` discarded each failure in order to go on to the next shard.

**Fix.** It still goes on and tries again, and logs an error that names the shard.

**Test.** `OverruledTransactionsTest.aListThatCannotBeWrittenIsReportedAndHoldsNoOtherUp`, which failed first.

**Cost.** None.
