# A hold was captured late if clocks that were ahead were put right during a stop

**Found by** the simulation of whole nodes, in seeds 9209136 and 9144435 on 207756b6.

**How it showed.** In the first seed, a hold of two seconds was placed while a jump of two days was in doubt. The clocks were put right during a power loss of 1.3 s, and the hold was captured 0.65 s after `expires`.
In the second, the clocks were a year ahead and came back to 0.93 s ahead at a restart, with the same effect. So the model was right in both.

**Cause.** A hold that is placed while ledger time lags [gets credit for the lag](new-hold-uncapturable-after-advance-time.md), as far as ledger time later leaps. The stop was such a leap, so a hold could be captured as much later as the stop had lasted.
0.4.0 gave no credit once a lag had ended, and did not have this bug.

**Fix.** If a lag shrinks by more than ledger time leaps, the clocks have come back. That much is now taken off the leap before it proves anything.

**Tests.** `HiddenStopsTest.norIfClocksThatWereAheadArePutRightDuringTheStop` and `LedgerTimeTest.wrongClocksHideNoFullStopFromACapture`. `SimulationTest.keepsEveryPromiseAmidJumpsOfAllClocks` runs the two seeds.

**Cost.** If a true jump is followed at a restart that also sets the clocks back a little, a hold from the time of doubt gets 503 that much sooner.
