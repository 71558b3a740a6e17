# A restore sent its operator to an archive that held less

**Found by** an independent tester, a model, in [an earlier fix](restore-takes-former-archive.md).

**How it showed.** A cluster moved its archive from A to B and back, and was lost 15 s later. `restore` refused B and named A, which restored with
exit code 0 and without all that B held. A note that was written late misled it in the same way.

**Cause.** The last note was taken to say where the latest time is. It says only where the cluster meant to write.

**Fix.** `Sequels` looks at every archive that any note leads to. The given one is refused only if another reaches further or cannot be read,
and the refusal says how far each reaches.

**Test.** `RevocationsTest.aFormerArchiveIsNotTakenForTheLatestAndLeadsToLaterRevocations`.

**Cost.** If a cluster has moved back and the other archive has been deleted, a restore needs the `--as-of` that it names.
