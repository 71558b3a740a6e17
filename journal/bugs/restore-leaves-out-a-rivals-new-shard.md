# A restore left out a new shard that already had slots

**Found by** seed 101007786 of losses.

**How it showed.** A survivor was forced that lacked a growth's first move, and made that move again 18 s later. It was then given up for a rival that had the move. A restore to a time in between
took the rival's log, and started the new shard empty. Its slot had no owner for good, and whatever it had held was missing.

**Cause.** A restore needs a shard from the time when another first knew of it. Of several lineages, the planner believed the one that ended first.

**Fix.** It takes the earliest time of any. A fetch also fails now if a restored shard has given slots to one that is left out, whatever the plan says. That check alone stops this seed's restore.

**Test.** `CoverageTest`.
