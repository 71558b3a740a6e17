# A node without the archive's mount raised no alert

**Found by** an independent tester, a model.

**How it showed.** One node restarted on a bare mount point. Every lag stayed under 4 s, and a restore lacked the last 40 s.

**Cause.** The node began an archive of its own, and counted its uploads as fresh. No problem of the archive but its lag had a metric.

**Fix.** A node ships only to the archive with the identity in the map. `payledger_archive_problems` counts all that a node lists of the archive, and has an alert. See [the design](../archive-identity.md).

**Tests.** `ArchiveIdentityTest.aNodeThatStartsWithoutTheMountWritesNothingThereAndSaysSo`, and `alerts-test.yml`.

**Cost.** An emptied archive waits for the operator.
