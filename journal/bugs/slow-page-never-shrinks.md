# Healing never made a slow page smaller

**Found by** a developer, a model, by reading.

**How it showed.** It was not seen on a node. A page that always took over 20 s would have been asked for at the same size for ever.

**Cause.** The timeout was kept as the cause of a `Problem`, which is a `CompletionException`. A future's `get()` gives such a cause in its place, so the pass never saw the problem.

**Fix.** The timeout is kept as a suppressed exception. No other `Problem` is given a cause.

**Test.** `RemoteTest.anAnswerThatNeverComesIsTooSlow`.

**Cost.** None.
