# An archive that hangs delays the refill from the spare location

**Found by** the tester of the regions, a model. **It is open.**

**How it showed.** A bucket hung during an eviction, and was replaced. In both of two runs the refill was late. In one, no volume of any shard was copied for 136 s, and the evicting shard had not begun after 200 s. By the code it waits about eight minutes.

**Cause.** `Evictions` runs one round at a time and one shard at a time, so the eviction into the former archive held up everything for about five timeouts. Its failure then makes that shard rest for twice as long, and the failure outlives the change of archive.

**Proposed fix.** Keep the archive's settings with a failure, and ignore one of other settings, which saves two thirds of the wait. Also end a round when the map's archive changes, as `Archivist` does. The abandoned eviction cannot commit, but it shares `volume.draft` and that shard's job in `ReadBacks`, so it needs a scratch name of its own. There was no time to make it and test it again.

**Test.** `SpareLocationTest.anEvictionIntoAnArchiveThatHangsDoesNotDelayTheRefill`, a known issue. Left to run on, it begins the refill after about 480 s of simulated time.
