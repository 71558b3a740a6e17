# A hold is captured late if its shard stops while all clocks are behind

**Open.** **Found by** the simulation of whole nodes, in seed 9104070 on 985bd03d.

**How it showed.** All clocks were two days behind, and failing disks restarted a shard's replicas. A hold of one second was captured 1.3 s after `expires`.

**Cause.** No replica saw the stop, and the date is behind ledger time, so it shows nothing. Another shard's time then carries this one's forward, which counts as a leap and ages no hold.

**What was considered.** If every shard stops, nothing is left that knows how long, so no fix is possible. If another ran on, its time is evidence, but a frame's time does not say whether it was seen or leapt to.
Doubting every such leap would make holds uncapturable on a shard that follows another's jump, against `anotherShardsJumpDoesNotEvenDelayACapture`. Frames could carry the time that was seen. Nothing was built.

**Test.** `ClockJumpsTest.norIfAllClocksAreBehind`, which is expected to fail. The test before it passes with right clocks.
