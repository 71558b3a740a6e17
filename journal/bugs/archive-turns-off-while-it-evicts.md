# The archive could be turned off while it took its first volume

**Found by** an independent tester, a model.

**How it showed.** The request got 200, and the eviction committed too.

**Cause.** Each checked the other and then wrote, one to the map and one to a shard.

**Fix.** Before the first eviction, the leader notes in the map that the archive has history. Turning it off is refused by that note in the same change, so one of the two fails.

**Tests.** `ReadBackTest.theArchiveIsEitherTurnedOffOrTakesHistory`.

**Cost.** Until `finalize`, upgraded nodes evict nothing and refuse to turn off an archive that takes history. If the first eviction fails after the note, the archive can still only be moved.
