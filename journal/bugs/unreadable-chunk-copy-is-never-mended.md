# A chunk's copy that gave a read error was never mended

**How it showed.** The leader's check of the log stopped at such a copy without a word, and the chunk stayed with one copy.

**Cause.** A bad sector gives the same error as an outage, so the error was never taken for damage.

**Fix.** The two need not be told apart, as long as the write is harmless in both. A first copy that fails twice is replaced by the spare, which is right anyway. A spare that fails is replaced by the first copy only if a chunk follows
that one, since it may otherwise be the right one of two that differ. The check goes on in either case, and so does a writer that meets such a copy.

**Tests.** Four in `ChunkCopiesTest` failed first, among them `aCopyThatGivesAReadErrorIsMended`.

**What remains.** If one copy gives a read error and the other is bad too, that still looks like an outage, and the check stops there until the next checkpoint.
