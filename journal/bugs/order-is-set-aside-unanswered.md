# An order was set aside, and never answered

**Found by** seed 71000326 of the whole nodes' losses. No release had it.

**How it showed.** An order was given just as the replica took a later lineage from the archive. It was neither obeyed nor declined.

**Cause.** The order's file was set aside with the replica's other files, before the opening looked for it.

**Fix.** The opening looks first, and answers that the order is void.

**Test.** `ShippingTest.anOrderThatIsSetAsideWithAnOverruledReplicaIsAnswered`.
