# A Stripe exception whose withdrawal was lost stayed open

**Found by** the tester of the operator's tools, a model.

**How it showed.** An `excess` was withdrawn, and its shard was forced on a survivor that had missed that. No event withdrew it again. By the code, a node that listed an exception just after another had settled it, and then died, left the same.

**Cause.** The charge's file forgot an exception once it had been withdrawn.

**Fix.** The file keeps the latest 500 that were settled, and each event withdraws them again. A node then reads the file once more, and repeats its work if another has changed it.

**Test.** `StripeLossesTest.anExceptionWhoseWithdrawalWasLostIsWithdrawnAgain`.

**Cost.** Each event of a charge that ever had an exception takes one more write for each, and a read.
