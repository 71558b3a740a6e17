# A restore took a former archive's end for the latest time

**Found by** a developer, a model, by reading.

**How it showed.** After a cluster had moved its archive, `restore` from the old location exited with 0, without any later payment or revocation.

**Cause.** Nothing in the old location said that the cluster had gone on.

**Fix.** `restore` reads the note that a cluster now leaves there. Without `--as-of` it refuses and names the successor, and it always reads the
successor's revocations. An archive that 0.6.0 gave up has no note.

**Test.** `RevocationsTest.aFormerArchiveIsNotTakenForTheLatestAndLeadsToLaterRevocations`.

**Cost.** None.
