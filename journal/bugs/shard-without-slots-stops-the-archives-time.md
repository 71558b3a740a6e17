# A shard that waited for its slots stopped the archive's restorable time

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two new shards waited for room, and the later one was forced. No time after that could be restored, and `status` named no problem of the archive.

**Cause.** A restore needs every shard up to the last that was forced, and ends at the earliest of their clocks. Nothing moved the clock of a shard that had no slots and had not been forced itself.

**Fix.** Once its leader has waited five seconds for slots, it brings shard 0's time to the shard each second.

**Test.** `FullDisksTest.aShardThatWaitsForItsSlotsKeepsTime`, which checks only the clock.

**Cost.** One empty entry a second on such a shard, and on shard 0.
