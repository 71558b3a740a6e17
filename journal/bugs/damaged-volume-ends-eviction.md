# Lost history kept all later history on the nodes

**Found by** an independent tester, a model.

**How it showed.** One piece was damaged and the archive was then moved, or a lost archive was begun again. That shard never
evicted again, so its disks grew without bound.

**Cause.** Eviction ran only after every volume had been copied. It also refused an archive that had none of the earlier
volumes, a check from before archives had identities.

**Fix.** A volume that cannot be copied is reported, and eviction goes on. An archive may lack volumes from before it was
begun. One that has lost all that it was given still gets no more, since a bucket that expires objects looks like that.

**Test.** `ArchiveRepairTest.laterHistoryLeavesTheNodesThoughEarlierHistoryIsLost`.

**A second fix.** `ReadBackTest` then showed a volume leaving for a store that had just been emptied, since the archive's
identity was known only from the last upload of the log. It is now read again before history leaves the nodes.
