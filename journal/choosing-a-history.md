# Which history a restore takes

A location can hold the archives and backups of several clusters of one ledger: production, its predecessors, and drills. `restore` ranked archives by
their count of restores, and let any backup with a later ledger time win. Testers showed three ways in which that exits with 0 and the wrong ledger:
[a drill](bugs/restore-takes-a-stopped-drill.md), [a cluster that was restored more often](bugs/restore-passes-over-newest-cluster.md), and
[an abandoned cluster's backup](bugs/restore-takes-abandoned-backup.md).

## Options

These were judged by their counterexamples, and only the last was built.

| Rule | Fails when |
|---|---|
| The cluster that began last | A drill began after production. |
| The one that reaches the latest time | A drill is still running when production is lost, or production's time is behind after a restore. |
| Keep the ranking, and refuse if another reaches later | A drill runs on after production is lost. It then ranks first and reaches latest. |
| With `--as-of`, the only one that holds that time | Production has pruned that time, and a stopped drill, which nothing prunes, still has it. |
| Refuse whenever there are several, and list them | Never wrong. It costs the operator one more command. |

Nothing in the location says which cluster took real payments, so every rule that chooses is a guess. `RestoreSource.anywhere` is the one place that would
consult such a record.

## Backups

A backup in the archive always named its cluster, and a copied one now does. The field is one that 0.6.0 passes over, so that release can still restore a
backup that was taken before `finalize`. Copies by earlier releases name no cluster. Their nodes' URLs do not tell either, since a restored cluster may have
its predecessor's addresses, and one cluster's change. They count as one history apart from the rest, of which the latest is taken, and a backup that names
its cluster never prunes them.
