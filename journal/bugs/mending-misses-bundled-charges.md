# The mending passed over charges whose notices were bundled

**Found by** an independent tester (a model), by reading. It was not shown on real nodes.

**How it showed.** If a shard was forced during a move of slots, a [lost departure](forced-quorum-loses-a-charges-move.md) under a key of those slots would not have been made again.

**Cause.** The list of waiting charges read the keys' queues, and a move turns those into bundles.

**Fix.** It reads the bundles first.

**Test.** `BundledNoticesTest.aMendingFindsTheChargesInThem`.

**Cost.** None while a shard has no bundles.
