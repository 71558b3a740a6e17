# With one node down, one wrong clock refused right notifications and accepted stale ones

**Found by** the tester of the core, a model.

**How it showed.** One node of three was down, and another's clock was an hour off. That node gave a final 401 to a notification that was signed now, and applied one that was signed an hour away.

**Cause.** A node that knew fewer than three clocks judged a signed time by its own.

**Fix.** While it knows two, both must give the same verdict, or the answer is 503. While it knows only its own, it refuses nothing for good, but accepts what is fresh, since the sole survivor of a forced quorum must serve.

Letting ledger time break the tie was considered and dropped. It follows the earlier of two clocks, so it is no third witness. Nor can the 503 be narrower: it is given only where the two
verdicts differ, and a right notification with one clock behind looks the same as a stale one with the other clock ahead.

**Tests.** `WebhookVerifierTest.aClockThatNoMajorityBacksDecidesNothing` and `MedianClockTest.twoClocksAreTooFewToOutvoteOne`.
With the fix taken out again, the server's tests of it fail.

**Cost.** While one node is down and another's clock is over five minutes off, notifications get 503 from both, where the one with the right clock used to take them.
