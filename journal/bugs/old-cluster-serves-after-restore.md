# The old cluster served beside the one that had been restored in its place

**Found by** an independent tester, a model.

**How it showed.** All nodes went down, and the operator restored from their archive. The old machines then came back. One
key paid on each cluster, and an account of 1,000 paid out 2,000.

**Cause.** `restore` left no trace that the old nodes could read, and could not tell a recovery from a drill.

**Fix.** `restore` is told `--take-over` or `--copy`. A takeover claims the ledger in the old cluster's archives, and is
declined while that cluster uploads. Claims then rank the histories of a location.

- A copy is marked by its cluster's id, which begins with `copy-`. An object in its archive would be lost when the copy
  moved or first set its archive, and a field would need adding to the map, the origin and each backup. The id is already in
  all three.
- Restores by 0.6.0 left no claims, and its backups name no cluster. So a takeover also claims every other cluster of the
  same ledger in the locations that it is given, unless that is a copy.
- A takeover of a copy stays a copy. Otherwise, rehearsing a recovery in staging could stop production.
- A lost archive is the usual reason to restore a backup, and cannot be claimed. The command stops there, and
  `--old-cluster-is-gone` is the operator's word in its place.

**Cost.** A takeover takes 12 s more, and needs the right to write to the old archive.

**Tests.** `TwoHistoriesTest.aClusterStopsPayingOnceItHasBeenRestoredElsewhere` was an expected failure.
`RestorePurposeTest` has each refusal, and its next step. It was written with the options that it tests, so it was not run
before them.
