# One cut reply made a forced quorum drop the archive

**Found by** an independent tester, a model.

**How it showed.** One request to the bucket failed, and the stale copy was forced.

**Cause.** `Copies` turned every failure into a remark and a success. A damaged last chunk had the same effect, as a second tester showed.

**Fix.** The node tries three times, and then fails. It fetches all before a damaged chunk, and leaves the rest to the operator. See [the design](../forcing-and-the-archive.md).

**Tests.** `ForcedArchiveTest.oneCutReplyStopsNothing`, `anArchiveThatFailsIsNotTakenForNone` and `theReplicaTakesAllBeforeADamagedChunkAndLeavesTheRestToTheOperator`.

**Cost.** A lost archive needs `--archive none`.
