# A late note marked the present archive as given up

**Found by** an independent tester, a model.

**How it showed.** The cluster left A while it was down, and came back before the next try to leave the note there. `restore` then sent the operator to B.

**Cause.** Our note was retried regardless, and the note of a return was written only once, and only after an earlier one.

**Fix.** Each node overrules an outdated note whenever it probes the archive. We first also dropped the note once the cluster was back. A tester showed that a restore then never learns of B, so it is now written at once (`ArchiveIdentityTest.anArchiveThatWasDownLearnsAtOnceWhereTheClusterWasMeanwhile`).

**Tests.** `ArchiveIdentityTest.aLateNoteDoesNotMarkThePresentArchiveAsGivenUp`.

**Cost.** One listing for each node every 20 s.
