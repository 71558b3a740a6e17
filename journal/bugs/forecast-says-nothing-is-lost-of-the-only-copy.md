# `status` forecast no loss for a region that held the only copy

**Found by** an independent tester (a model).

**How it showed.** West was down while east and central took payments, and central then came back with an empty disk. East's `if_lost` was `stops`. Its loss took 20 of 20 payments.

**Cause.** `RegionStatus` went by the voters' zones, and never asked whether they still had their data.

**Fix.** `stops` needs a replica elsewhere that has caught up with a leader, or enough intact replicas elsewhere to meet every majority. One that is rejoining, halted or missing is not intact.

**Test.** `RegionsTest.theForecastCountsNoReplicaThatHasLostItsDisk`, which failed first.

**Cost.** A rebooted replica cannot prove that its disk is current. So while a shard has no leader, the forecast may say that payments can be lost when none would be.
