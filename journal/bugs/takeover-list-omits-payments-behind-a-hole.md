# An old node's list omits the payments behind a hole in the archive

**Found by** an independent tester, a model.

**How it showed.** An object in the middle of the archived log was missing, so the operator took over at the `--as-of` that `restore` offered. An old node
returned with its data, and listed none of the 20 later payments.

**Cause.** The claim told old nodes how far the archive reached. `TakeOver.measure` took that from the checkpoints' names and the last chunk, and so could not see a hole.

**Fix.** The claim gives the time that is restored, which the command has chosen by then. That also covers an `--as-of` of the operator's own, and a backup. Claims are numbered, and the latest counts, so a takeover
that corrects a mistaken one also corrects the list. Any other cluster that is claimed gets the time of the source's own claim on it, or else keeps its earlier time, or gets its archive's end.
A tester's lead showed that the first was needed (`TakeOverTest.anEarlierClusterListsWhatTheSourceLacksAndNotWhatItsRivalDid`, which failed first).

**Tests.** `OverruledTransactionsTest.itAlsoListsWhatLiesBehindAHoleInTheArchivedLog`, which failed first, and `TakeOverTest.theLatestTakeOverSaysWhatTheOldNodesMustList`.

**Cost.** After a takeover as of a much earlier time, the list is as long as all that came since.
