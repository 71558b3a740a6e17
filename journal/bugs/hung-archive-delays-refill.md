# An archive that hangs delays the refill from the spare location

**Found by** the tester of the regions, a model.

**How it showed.** A bucket hung during an eviction, and was replaced. In both of two runs the refill was late. In one, no volume of any shard was copied for 136 s, and the evicting shard had not begun after 200 s. By the code it waits about eight minutes.

**Cause.** `Evictions` runs one round at a time and one shard at a time, so the eviction into the former archive held up everything for about five timeouts. Its failure then makes that shard rest for twice as long, and the failure outlives the change of archive.

**Fix.** A round ends as soon as the map names another archive, and the failures of the former one are forgotten. The abandoned work commits nothing. It keeps its scratch file while the next round takes another, and `ReadBacks` has a job for each location.

**Test.** `SpareLocationTest.anEvictionIntoAnArchiveThatHangsDoesNotDelayTheRefill`. Before the fix, its refill began after about 480 s of simulated time.
