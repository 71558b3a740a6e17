# Freeing a filter interrupted the thread that was reading it

**Found by** `PagingTest`'s race of a reader with a thread that frees and loads a region, on two loaded cores. It was never released.

**How it showed.** The reader's next read of the file failed with `ClosedByInterruptException`. In a node, a sound file would have looked unreadable.

**Cause.** A filter that had to leave memory had its shared arena closed at once, and a reader caught the `IllegalStateException` and went to the file.
But a thread that is in the middle of an access gets that exception asynchronously, and it was left with its interrupt flag set.

**Fix.** No arena is closed under a reader. `Readers` frees it once the look-ups, scans and steps that began earlier have ended.

**Test.** The same race, and `PagingTest.memoryIsFreedOnceEveryReadThatBeganBeforeItsRetirementHasEnded`.
