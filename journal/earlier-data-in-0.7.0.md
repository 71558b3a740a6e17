# Opening the data of earlier releases in 0.7.0

**The question.** Do the directories and backups of 0.3.0 to 0.6.0, and the archive of 0.6.0, open whole in this release? All that we tried did.

## What the suite shows, and what it does not

| Test | Opens | Of |
|---|---|---|
| `EarlierReleasesTest.aClusterOpensItsDirectories` | A stopped cluster that had a forced quorum and a growth, and one that was killed under load | 0.3.0 to 0.6.0 |
| `EarlierReleasesTest.anEarlierReleasesBackupIsRestored` | The stopped cluster's backup | 0.3.0 to 0.6.0 |
| `EarlierHistoryTest` | A cluster whose history is only in its archive, and a restore from that archive | 0.6.0 |
| `EvictionAfterUpgradeTest` | A node with Stripe's charges, whose history then leaves it | 0.3.0 to 0.6.0 |

They start real nodes of this release, and compare every recorded answer. But their files were committed at other commits than the releases'. Those of 0.6.0 are four hours older than
aab5d8b0, and its rules changed in between. They also never run an earlier release beside this one. Two further checks fill those gaps.

## The suite's files, recorded again

Each of dedaf329 (0.4.0), 799eb6ad (0.5.0) and aab5d8b0 (0.6.0) was built unchanged, and ran its own `ReleaseRecorderTest`. The last also recorded `EarlierHistoryTest`'s file. With those seven files in
place of the committed ones, the first three tests above passed. ccc6270 (0.3.0) has no such recorder, so only the drill covers that very commit.

## A drill with only the real programs

[`open.py`](trials/earlier-releases/open.py) takes the launcher of an unchanged build of each commit, and that of this release's archive. The old release runs three nodes with three shards, and takes payments,
refunds, holds, captures, voids, payouts, refusals and notifications of disputes. It then exports its entries.

- **Stopped.** The old release takes a backup and stops. This release restores the backup, restores the archive if there is one, and opens the directories.
- **Killed.** All three nodes get SIGKILL while 16 callers pay, which left 12 to 16 payments unanswered. This release opens the directories.
- **Rolling.** The nodes are upgraded one at a time under a light load, as the manual says. One goes back to the old release on the way.

Each time, every key must replay its first answer byte for byte, and every unanswered one must pay once. The export must have every old entry, and no payment that no key made. Each balance must equal its entries, and
`verify` must exit with 0. The checks are repeated after `finalize`. At the end a new payment must succeed, and the old release must refuse to start.

| Release | Stopped | Backup | Archive | Killed | Rolling |
|---|---|---|---|---|---|
| 0.3.0 (ccc6270) | 524 keys | 524 | It has none | 1,525 | Not supported |
| 0.4.0 (dedaf329) | 522 | 522 | It has none | 1,552 | Not supported |
| 0.5.0 (799eb6ad) | 528 | 528 | It has none | 1,523 | 597 |
| 0.6.0 (aab5d8b0) | 521 | 521 | 521 | 1,576 | 605 |

All passed with this release at 55b96287, whose counts these are. All passed again at 2519022b, near the end of the fixes. The recordings above were opened only just after the first.

The ledgers are small, and the archive is a directory. SIGKILL leaves the page cache, so it is no loss of power. The rolling upgrade had no faults.

## The manual, followed to the letter

The README's quick start and `up --demo` did as it says, on other ports than the default ones. So did the upgrade page on a cluster of 0.6.0 with zones and an archive: an early `finalize`, a move of the archive
and new shards were refused, 0.6.0 restored a backup that this release had taken before `finalize`, and afterwards 0.6.0 refused to start and changed no file. Three things in the page were wrong or missing.

- It said that only version 5 cannot set an archive. No upgrade can, until it is finalized.
- It said that the old `cluster` commands fail after `finalize`. The old `backup` and `cluster wait` do, but the old `can-stop` still answers, and reserves nothing.
- It did not say that `can-stop` reserves nothing during an upgrade.

## Recording 0.7.0

`ReleaseRecorderTest` failed at first. After its forced quorum, a refund that was too large got 503, since such refusals now wait for `cluster end-resending`. The recorder now runs that command, as an operator must.

`ReplayTest` then failed on the logs that it had just written. The simulated shard tells of lapsed stopwatches, which version 7 writes down, and the recording left them out. It now holds them. The older files are unchanged.

The directories, the backup and the archive were recorded at 88ff133d. The logs' hashes are from after the last change of a rule, aabd29f8, which concerns only Stripe's disputes. The stories' logs are those of the tests at 6dcc7318.
