# With one node down, a clock that was behind let a late capture through

**Found by** the tester of the core, a model, as a lead. It is shown in the simulation of whole nodes.

**How it showed.** One node was down, another's clock was an hour behind, and the two that ran were restarted together. A hold was then captured after its real expiry, by up to the length of the stop.

**Cause.** Ledger time goes by the earlier of two clocks, so it showed nothing of the stop, and the capture was judged by that clock alone.

**Fix.** While an even number of clocks is known, an entry says how far the later half is beyond its date, as it does for [a jump that is in doubt](expired-hold-captured-after-suspend.md). Captures and [debits](expired-hold-refuses-debit.md) go by the sum.

**Test.** `LedgerTimeTest.oneClockThatIsBehindHidesNoFullStopFromACapture`.

**Cost.** With one node down and another's clock ahead, a hold from before that fault cannot be captured while that clock is past its `expires`. Each entry looks at the clocks once more. It needs cluster version 5.
