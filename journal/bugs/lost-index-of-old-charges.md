# A forced quorum during an upgrade left searches by charge refused

**Found by** seed 90001003609 of the losses, on 603e0c56.

**How it showed.** A search by charge got 503, "still indexing its records from before its upgrade", until the shard had 2,048 more records or its node restarted.

**Cause.** The janitor had indexed the charges from before cluster version 6, and remembered that. A forced quorum then lost the index.

**Fix.** It looks again after each forced quorum, as its other chores do.

**Test.** `AfterALossTest.oldChargesAreIndexedAgainIfAForcedQuorumLosesThatWork`.
