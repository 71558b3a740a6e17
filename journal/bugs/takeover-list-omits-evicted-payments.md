# An old node's list omitted the payments that had left for the archive

**Found by** an independent tester, a model.

**How it showed.** A takeover went back to a time whose later history had partly been evicted. The old node listed only 690 of 1,350 later transfers.

**Cause.** The list began no earlier than the first record that was still on the node.

**Fix.** It reads earlier records from their volumes.

**Test.** `OldHistoryAtHandTest.aClusterThatWasTakenOverListsEvictedTransactionsToo`, which failed first.

**Cost.** Such a list appears only once those volumes can be read.
