# A leader took another history in the archive for a gap

**Found by** an independent tester, a model.

**How it showed.** A disk went back during an outage of the archive, and the operator ran `skip-archive`. The archive returned 60,000 payments later. The shard served on, an archived payment read 404, and `status` listed only a gap.

**Cause.** The outage had outlasted the log that the nodes keep for the archive, so the leader had no hash to compare with the archive's last.

**Fix.** Disks that go back lead to an election, and a leader's first entry is random. Each checkpoint already lists the first entry of the last 1,000 terms. So where the log has dropped the archive's last entry,
the two are compared by that entry's term, and by the hash with which that term began. A leader does so before it leaves a gap, and so do an election and an order. The order then needs `--prefer`.

**What failed.** Comparing the shelved log too changed nothing, since that had gone as well. A chunk's journal position may be from later than its time, so it proves nothing. Keeping the hashes after the
last shipped entry in each checkpoint was not built, since the histories may part far more than 8,192 entries later. Terms alone do not do, since both histories may have held one election.

**Tests.** `RolledBackDisksTest.aLeaderNoticesAnotherHistoryAfterAnOutageThatOutlastsItsLog`, which failed first, and `disksThatWentBackAreNoticedAfterALongOutageAndTheOperatorChooses`.

**Cost.** A survey and two chunks are read before each gap.

**What was left.** Nothing was compared if the terms agreed and the chunk with that term's first entry had gone. We tried counting a missing chunk as a difference. A shard with one history and the same chunks gone,
as pruning leaves it under a leader of long standing, then stopped until an operator forced it. An outage of the archive must not do that, so it was undone. [Each chunk now names its term's first entry](pruned-term-start-hides-another-history.md).
