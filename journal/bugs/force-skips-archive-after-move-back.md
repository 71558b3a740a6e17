# An empty former archive kept the present one from being fetched

**Found by** an independent tester, a model.

**How it showed.** The cluster had moved to an archive that never took a chunk, and back. The refusal named only that one, and `--archive none` then lost all that the present one held.

**Cause.** Our reading of the former archive came first, and its failure ended the request.

**Fix.** Such a failure is reported, and the present archive is fetched and judged all the same. If the present archive is lost, moved twice, or moved before `finalize`, the node reads no former one by itself, and the refusal advises `--archive FORMER` first. The refusal for a map that is too old also no longer offers `--archive none`.

**Tests.** `ForcedArchiveTest.anEmptyFormerArchiveDoesNotKeepThePresentOneFromBeingFetched`.

**Cost.** None.
