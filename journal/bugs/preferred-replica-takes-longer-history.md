# `--prefer replica` took the archive's history if that was the longer one

**Found by** an independent tester, a model.

**How it showed.** All disks went back, and the shard served on through `skip-archive` until the archive stopped it. `force-quorum --prefer replica` exited with 0, but had replaced the survivor's state by the archive's.
An acknowledged notification and a refusal were gone. If the survivor's history had a transaction, the order was refused instead.

**Cause.** A replica with a shorter log than the archive's counted as merely behind. Only the ends of the two journals were compared, and only as the state was taken.

**Fix.** The replica's last committed entry is first compared with the archive's entry in that place. If they differ, the operator chooses, as for a longer log.

**Test.** `RolledBackDisksTest.theOperatorChoosesThoughTheArchivesHistoryIsTheLongerOne`, which failed first.

**Cost.** An order reads one more chunk. To prefer the archive in that case, the operator must move the replica's files aside, as the command says.

**What is left.** If the archive has no sound chunk with that entry, only the journals are compared, as before.
