# A notice that was applied after all stayed listed as unmatched

**Found by** an independent tester, a model.

**How it showed.** A refund's notice waited for a day, and was listed. Its payment came, and the notice was sent again
and applied. The exception stayed open.

**Cause.** Nothing looked for such an exception. It is listed on the shard that first had the key's slot, which need be
neither the key's owner nor the payment's shard.

**Fix.** While a shard has such exceptions, its janitor compares each with the timeline of its key's payment, once a
minute, and withdraws those whose facts are there. One whose key had expired stays until it is closed, since nothing
shows which payment it meant. The model now lets a lapsed fact be unlisted if it was sent again in time.

**What did not work.** Withdrawing it after every notice by key would add a write to the usual path. A mark under the
key would have to move with its slot, and misses a notice that is sent again by id.

**Test.** `MovedNoticesTest.aFactThatWasGivenUpIsNoLongerListedOnceItIsApplied`, and the two tests after it.

**Cost.** One look-up a minute for each such key, and at most 50 a second on a shard.
