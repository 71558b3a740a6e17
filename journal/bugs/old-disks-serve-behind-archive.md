# Disks that went back served behind their archive

**Found by** an independent tester, a model.

**How it showed.** All three disks were put back to copies. Ten keys paid again, though the archive held their payments, and `status` reported only lag.

**Cause.** No election compared its log with the archive's, and a leader took a longer or different archived log for a slow upload.

**Fix.** An election with no sure voter [reads the archive](../one-history.md) first, also where a shard has one replica. A running leader that lacks the archive's end stops, once a quorum has confirmed that it was not merely deposed. `force-quorum` then fetches the rest.

**Tests.** `TwoHistoriesTest.disksThatWentBackPayNothingWhileTheArchiveIsAhead`, and `RolledBackDisksTest.aRunningLeaderStopsIfItsArchiveHoldsAnEntryThatItLacks`.

**Cost.** A full stop during an outage of the archive lasts until that ends, or until `cluster skip-archive`.
