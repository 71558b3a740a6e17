# `--keep` deleted a backup that a link named

**Found by** the tester of the operator's tools, a model.

**How it showed.** After `ln -s 2027...Z.backup before-upgrade.backup`, `backup --keep 1` deleted the link's target. `restore --from DIR` then said that the directory did not exist.
A link from another directory was called damaged.

**Cause.** `Vault` took a link for [a renamed copy](renamed-backup-wins.md), which needs no other `.backup` file. A link to nothing had no time, so it passed for the newest, and the message named
the directory. The shared files were looked for only beside the link.

**Fix.** A backup that any link in the directory leads to is not pruned. A link to nothing is a damaged backup that is dated by its target's name, so it stops a restore only if it may be the newest,
and the message names it. `restore` takes the shared files from beside the target if they are not beside the link. Passing over a link to nothing was rejected, since its target may be the newest backup, on a disk that is not mounted.

**Tests.** `VaultTest.aBackupThatALinkNamesIsNeverPruned` and `aLinkToNothingStopsARestoreOnlyIfItMayBeTheNewest`, and `BackupTest.aLinkRestoresWhicheverOfItsEndsIsBesideTheSharedFiles`.

The tester of this fix, a model, found that `--verify` still called a link to another directory's backup damaged, and that `restore` refused a link whose own name lacks `.backup`. Both now follow the link.

**Cost.** None. A link from another directory cannot be seen, and so protects nothing.
