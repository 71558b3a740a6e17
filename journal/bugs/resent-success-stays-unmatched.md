# A success that another fact implied stayed listed as unmatched

**Found by** an independent tester, a model.

**How it showed.** A success and a refund lapsed, and were sent again, the refund first. The success stayed listed.

**Cause.** It added nothing, so it left no record for [the janitor](applied-notice-stays-unmatched.md) to find.

**Fix.** Each record also stands for the success that it implies, and a captured total for any smaller one. A failure
after a success, and a loss after a win, stay listed, since they contradict it.

**Test.** `MovedNoticesTest.aSuccessIsWithdrawnOnceARefundImpliesIt`.

**Cost.** None.
