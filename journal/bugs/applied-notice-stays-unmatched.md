# A notice that was applied after all stays listed as unmatched

This is still open.

**Found by** an independent tester, a model.

**How it showed.** A refund's notice waited for a day, and was listed. Its payment came, and the notice was sent again
and applied. The exception stayed open.

**Cause.** Nothing looks for such an exception when a notice is applied. It is listed on the shard that first had the
key's slot, which need be neither the key's owner nor the payment's shard.

**Fix.** None was built. Withdrawing it after every notice by key would add a write to the usual path. A mark under the
key would have to move with its slot, and misses a notice that is sent again by id. A janitor could compare each such
exception with its key's timeline, which is the next thing to try.

**Test.** `MovedNoticesTest.aFactThatWasGivenUpIsNoLongerListedOnceItIsApplied`, which is expected to fail.
