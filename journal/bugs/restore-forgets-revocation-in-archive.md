# A restore from a backup forgot the archive's revocations

**Found by** an independent tester, a model.

**How it showed.** A key was revoked after a backup to another directory. After a restore from that backup, with the same `--archive`, the key was
merely off. It could be turned on, and moved money.

**Cause.** Revocations were read only where the backup lay.

**Fix.** `Revocations` reads the source, the new archive, and each archive that the ledger's backups there record. A place that the operator named
must answer. A recorded one only gets a warning, since a backup elsewhere is for the day when the archive is lost too, and the keys start off in any
case.

**Test.** `RevocationsTest`.

**Cost.** The machine that runs `restore` must be able to list the new archive.
