# A cart's early notices stopped its shard

**Found by** an independent tester, a model.

**How it showed.** 20,000 refunds waited for a payment with 64 splits. An unrelated payment waited 38 s.

**Cause.** Each was apportioned and posted by itself, all in the payment's entry.

**Fix.** From cluster version 7, if notices times splits exceed 20,000, each is recorded with no entries, and one record
posts the difference. The wait is now 1.4 s.

**What did not work.** See the [allowance of work](../entry-work.md) for why they are not spread over several entries.

**Test.** `EntryWorkTest.manyFactsThatWaitForALargeCartPostOneDifferenceWithIt`.

**Cost.** The feed shows such a payment's last early fact twice, the second time with the entries of all.
