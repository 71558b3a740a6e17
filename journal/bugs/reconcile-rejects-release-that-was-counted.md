# `reconcile` rejected a right report if a release had been counted and taken back

**Found by** an independent tester (a model).

**How it showed.** The release of a partial capture came before the capture's event, counted as a refund, and was then undone. The command asked for a refund's two rows.

**Cause.** It dropped the id in the release's own row, so it could not see that the refund was that release.

**Fix.** A refund whose id is that of a `partial_capture_reversal` row needs no other rows.

**Test.** `JudgeFailedPairsTest.aReleaseThatWasCountedAndTakenBackNeedsOnlyItsOwnRow`.

**Cost.** None.
