# Moving the archive to an unmounted directory lost old history

**Symptom.** After `cluster archive` named a directory that was mounted only later, the status was clean, and the new archive had none of the earlier volumes. An operator would then have deleted the only copy.

**Cause.** A leader copied each volume to its own disk, read it back there, and logged the new location. Nothing looked again. Likewise, history went on leaving for an empty directory that had taken the archive's place.

**Fix.** A volume's row names a location only once another replica has read it there. A leader lists its volumes whenever the archive's identity changes, before each eviction, and every ten minutes.
It reports those that are lacking, and copies them again from their former location. Nothing leaves for an archive that is under a day old, or has none of the shard's volumes.

**Tests.** `ReadBackTest.volumesMoveOnlyOnceAnotherReplicaFindsThemAndAgainIfTheNewArchiveIsSwapped`, `nothingLeavesForAnArchiveThatHasNoneOfTheEarlierVolumes` and `nothingLeavesForAnArchiveThatHasOnlyJustAppeared`.
