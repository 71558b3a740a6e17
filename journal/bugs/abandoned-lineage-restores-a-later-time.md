# A lineage that was given up restored a time after the forcing

**Symptom.** In losses seed 71001499, a restore to the time of a snapshot that was taken after a forced quorum brought back the history that the forcing had lost, and lacked what had been paid since.

**Cause.** The old lineage's log served every time up to the new lineage's first checkpoint. Wrong clocks had taken it beyond the time of the forcing, so there was no gap between the two.

**Fix.** A shard notes its time at each forcing, and each chunk carries those. The old lineage ends there.

**Test.** `ShippingTest.aLineageThatRanAheadOfItsSuccessorRestoresNoTimeAfterTheForcing`.
