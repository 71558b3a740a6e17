# An expired hold was captured after the machines had been suspended

**Found by** the tester of the core, a model.

**How it showed.** A hold of five minutes was open when a majority's machines were suspended for an hour. In the next ten minutes a capture got 201, and was dated before `expires`.

**Cause.** A capture is refused while the clocks are past `expires`, but the shard knew only the entry's date, from which nodes take out a jump until it has lasted ten minutes.

**Fix.** From cluster version 5, an entry also says how far most clocks are beyond its date, and captures go by the sum. Nodes tell each other their jumps in their pings. After its own
jump, a leader disregards what its peers said before, since they may have been suspended too. Refusing at the gateway by its own clock was considered and dropped: a gateway that was not suspended would not know.

The first fix noticed only a first jump. The tester of the fix, a model, suspended the machines twice, and the peers' readings from between the two outvoted the leader's clock.
Now every jump outdates each reading that was asked for before it (`MedianClockTest.aSecondJumpOutdatesThePeersReadingsAgain`).

**Tests.** `LedgerTimeTest.aHoldIsNotCapturedWhileTheClocksHaveJumpedPastItsExpiry`, and `MedianClockTest.aNodesOwnJumpCountsAsDoubtedOnlyUntilAPeerHasSpokenAgain`.

**Cost.** Eight bytes in each log entry, and a rule that an upgraded cluster gets at `finalize`. If only the leader's clock jumps, captures get 503 until the next ping, for at most half a second.
