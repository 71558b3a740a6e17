# A hold that had expired by the clocks got a debit refused for good

**Found by** the fixer of hangs, a model, while tracing [holds that outlived an outage](hold-outlives-absent-witness.md).

**How it showed.** After time that no replica had seen, a hold stayed open past `expires`, as it must. A payment that needed its funds got a recorded 402, so its key could never pay.

**Cause.** The shard doubted the time when it was asked for a capture, but not when it was asked for a debit.

**Fix.** From cluster version 5, each account's holds are also listed by `expires` (`DoubtedHolds`). A debit that is short by no more than the holds whose time the clocks have passed gets 503.
The parts of a split account report that amount in a gather, and the gateway then withholds the bound that would prove a refusal. A debit that is short in any case still gets 402.

Using the index that there was would have needed no new row. But its keys leave out all leaps, so after one long stop every refusal would have read all of the account's holds.

**Tests.** `ClockJumpsTest.afterDowntimeNoDebitIsRefusedThatTheExpiredHoldWouldPay` and `onceTheClocksAreBackAHoldRefusesDebitsAgain`, and `LedgerTimeTest.whileThatReplicaStaysAwayNoDebitIsRefusedForAHoldThatMayHaveExpired`.
`catchingUpAfterRunningSlowLengthensNoHold` demanded a 402 at a moment when the clocks are past `expires`. It now demands the 503 there, and that the funds are still held.

**Cost.** One more row for each open hold, and a rule that an upgraded cluster gets at `finalize`. A payment that has its funds does no more work.
