# `--prefer replica` took the archive's history if that was the longer one

**Found by** an independent tester, a model.

**How it showed.** All disks went back, and the shard served on through `skip-archive` until the archive stopped it. `force-quorum --prefer replica` exited with 0, but had replaced the survivor's state by the archive's.
An acknowledged notification and a refusal were gone. If the survivor's history had a transaction, the order was refused instead.

**Cause.** A replica with a shorter log than the archive's counted as merely behind. Only the ends of the two journals were compared, and only as the state was taken.

**Fix.** The replica's last committed entry is first compared with the archive's entry in that place. If they differ, the operator chooses, as for a longer log.

**Test.** `RolledBackDisksTest.theOperatorChoosesThoughTheArchivesHistoryIsTheLongerOne`, which failed first.

**Cost.** An order reads one more chunk. To prefer the archive in that case, the operator must move the replica's files aside, as the command says.

**After a move.** A second tester, a model, moved the archive after the disks' snapshot, so that the present one began after that entry. The replica was replaced again. The archives that the map names, and its former one, are now
asked too, for 10 s at most. If none has the entry, `--prefer replica` is refused, and the message gives both ways on. The tests are `soItIsIfOnlyTheFormerArchiveShowsThat` and
`aPreferredReplicaIsNotReplacedIfNoArchiveCanBeComparedWithIt`, which failed first.

**With no preference.** If no archive had the entry and no preference was given, only the journals were compared, so what made no transaction was lost. Such a replica looks like any that has been away since before
the archive's log begins, so the fetch is now refused unless the archive is preferred. The test is `theOperatorIsAskedThoughNoArchiveCanBeComparedWithTheReplica`, and
`aReplicaThatWasOnlyAwayTakesSuchAnArchiveOnceThatIsPreferred` takes the next step. The simulation's operator follows that refusal too.

**Cost.** A survivor that has merely been away for that long needs `--prefer archive`.
