# `skip-archive` missed the nodes that started within its minute

**Found by** a review, which also saw that `status` first advised `cluster archive` for a lost archive, though that needs shard 0 to serve.

**Cause.** The node that took the waiver told its peers once.

**Fix.** It repeats that every second of the minute, and a repeat does not prolong a waiver that is in force. The message carries no time, so that 0.7.0 can read it, and a node that starts late has a whole minute of its own.
The advice now names `skip-archive` first.

**Test.** `OneHistoryTest.skippingTheArchiveCountsOnANodeThatStartsWithinItsMinute`.
