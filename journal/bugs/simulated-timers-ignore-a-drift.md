# A simulated drift was not like a real one

**Found by** `OneWrongClockTest.aLeadersClockThatIsSlewedChangesNeitherAHoldsLifeNorLedgerTime`, which failed twice after unrelated changes had shifted its schedule.

**How it showed.** A leader whose clock drifted handed its shard over, "since this machine holds it up".

**Cause.** The simulator drifts a clock in steps of a millisecond, and a step back took the monotonic clock back too. No kernel's does that. `HindranceMeter` then met a negative time, and counted it as a long stall.
A machine's timers also fell due by the true time, and not by its own clock.

**Wrong guesses.** We blamed the writes of a new file, then the timers alone, and then the simulator's stumbles. Mending the timers made the test's one seed pass, which proved nothing. Sixty seeds told the guesses apart.

| The simulator | Of 60 seeds, failed |
|---|---|
| With timers that drift | 17 |
| And with stumbles counted as CPU time, which was taken out again | 13 |
| With timers that drift, and a monotonic clock that stands still in place of going back | 2 |

In those two no node was held up. Node 1 led at first and node 0 later, which we did not look into.

**Fix.** The last row. The test is unchanged, and no seed of the simulations has a drift.

**Test.** The same.

**Cost.** None in the product.
