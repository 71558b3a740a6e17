# `--archive FORMER` forced a shard without the present archive

**Found by** an independent tester, a model.

**How it showed.** The present archive was unmounted, and the refusal offered `--archive FORMER` as a mere fetch. That command exited with 0, and all 20 payments since the move were lost.

**Cause.** The option replaced the map's archive, and a former one with no note passed for the present one. The note was missing because 0.6.0 made the move, or because only the nodes' memory knew that it was still due.

**Fix.** A named archive is added to the map's, and only `none` drops that. Each node leaves the note again when it starts. An archive is no longer set or moved before `finalize`, where the map cannot record the move.

**Not chosen.** An option that only fetches would leave the old one as harmful as before.

**Tests.** In `ForcedArchiveTest`: `namingAFormerArchiveThatHasNoNoteDoesNotDropThePresentOne`, `aFormerArchiveGetsItsNoteThoughEveryNodeHasRestartedSinceTheMove` and `anArchiveIsNotMovedBeforeAnUpgradeIsFinalized`.

**Cost.** If the map missed a move and its archive is gone, the order takes a second command, with `--archive none`.
