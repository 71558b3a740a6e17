# A hold is captured late if its shard stops while all clocks are behind

**Open.** **Found by** the simulation of whole nodes, in seed 9104070 on 985bd03d.

**How it showed.** All clocks were two days behind, and failing disks restarted a shard's replicas. A hold of one second was captured 1.3 s after `expires`.

Two seeds on 207756b6 fail the same check, and their causes were not traced. In 9209136 all clocks jumped both ways around power losses, and a hold of two seconds was captured 0.65 s after `expires`.
In 9144435 the clocks were a year ahead, and stepped by another 0.93 s as the leader was killed. That capture bears a time 0.93 s after `expires`, but was really at most 17 ms late, so the fault may be the model's.

**Cause.** No replica saw the stop, and the date is behind ledger time, so it shows nothing. Another shard's time then carries this one's forward, which counts as a leap and ages no hold.

**What was considered.** If every shard stops, nothing is left that knows how long, so no fix is possible. If another ran on, its time is evidence, but a frame's time does not say whether it was seen or leapt to.
Doubting every such leap would make holds uncapturable on a shard that follows another's jump, against `anotherShardsJumpDoesNotEvenDelayACapture`. Frames could carry the time that was seen. Nothing was built.

**Test.** `ClockJumpsTest.norIfAllClocksAreBehind`, which is expected to fail. The test before it passes with right clocks. `SimulationTest` expects the two seeds to fail.
