# Nodes below cluster version 7 pay beside a forced survivor

**Found by** an independent tester (a model), on real processes at d0b00fa0. Release 0.7.0 does the same.

**How it shows.** A cluster that 0.6.0 made runs 0.7.0 and is never finalized. All three nodes are lost. One gets a new disk, is forced with the archive, and pays a whole balance.
The old disks then return while the archive is down, or with empty mount points, and pay the same money again after about 5 s. With the real archive mounted they obey the fence.

**Cause.** `Arbitration.holdsNoFence` lets a map below version 7 go without the archive, since those versions make no fences. But a forced quorum finalizes the upgrade and makes one, which the lost nodes' map cannot know.

**Fix.** [No version is exempt any longer.](../three-answers.md) Such nodes wait for a store that holds their shard's log.

**Test.** `UnrecordedArchiveTest.nodesThatWereLostAtVersion6DoNotPayBesideTheSurvivor`, which failed first.

**Cost.** An upgrade from version 6 with a full stop needs the archive, or `skip-archive`. Nodes that return on an earlier release are not protected.
