# The simulator's timers did not drift with their clock

**Found by** `OneWrongClockTest.aLeadersClockThatIsSlewedChangesNeitherAHoldsLifeNorLedgerTime`, which began to fail after an unrelated change had shifted its schedule.

**How it showed.** A leader whose clock ran fast handed its shard over, "since this machine holds it up".

**Cause.** A simulated machine's timers fell due by the true time, and not by its monotonic clock as a kernel's do. By a fast clock every timer was late, which is how a node knows that it is starved. We first blamed the writes of a new file, but the test failed without them.

**Fix.** A drift or a slew moves the machine's timers too. The test is unchanged, and no seed has either fault.

**Test.** The same.

**Cost.** None in the product.
