# A Stripe exception whose withdrawal was lost stayed open

**Found by** the tester of the operator's tools, a model.

**How it showed.** An `excess` was withdrawn, and its shard was forced on a survivor that had missed that. No event withdrew it again. By the code, a node that listed an exception just after another had settled it, and then died, left the same.

**Cause.** The charge's file forgot an exception once it had been withdrawn.

**Fix.** The file keeps the latest 500 that were settled, and each event withdraws them again. A node then reads the file once more, and repeats its work if another has changed it.

**Test.** `StripeLossesTest.anExceptionWhoseWithdrawalWasLostIsWithdrawnAgain`.

**Cost.** Each event of a charge that ever had an exception takes one more write for each, and a read.

**The reverse.** If the file's shard is forced, the file may lose its note of an exception, and its events may come again in an order that never raises it. So on such a shard each event also withdraws whatever the file's own entries
could have raised and now disprove (`anExceptionThatTheFileHasLostIsWithdrawnIfItsEventsDoNotRaiseItAgain`). That costs every event a read, and a few writes on a shard that was ever forced.

**Sums.** The `excess` of a failed charge held the sum of its refunds and disputes, which a file that has gone back cannot derive. Each is now an exception of its own, with its id. That also keeps one refund from
disproving another of its amount (`anExcessOfSeveralRefundsThatTheFileHasLostIsWithdrawnOnceTheyFail`, and the test after it). Withdrawing every open exception of the charge that the file does not know would be wrong: a file that has settled one looks exactly like a
file that still lacks its events, and the exception is then the only trace of that money.
