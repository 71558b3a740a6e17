# An early refund booked a debt that was never owed

**Found by** an independent tester (a model).

**How it showed.** A refund of 200 came before its `keep_fee` payment of 1000. The merchant's statement had a shortfall of the whole fee, which was repaid seconds later.

**Cause.** The notices that wait are applied in the payment's own command, which can fetch nothing more. So each merchant first borrowed its whole fee, whatever waited.

**Fix.** From cluster version 9 it borrows only as far as the waiting amounts could take its share below zero. That bound counts a refund that has also been reported as failed.
Replaying the notices beforehand would be exact, but a replay that fell short by a cent would stop the shard.

**Test.** `PaymentFlagsTest.itBorrowsNoMoreThanWhatHasWaitedTakes`.

**Cost.** A `keep_fee` payment reads all its waiting notices twice.
