# Before `finalize`, one outage stopped a quiet shard's time

**Found by** the tester of the operator's tools, a model.

**How it showed.** Three nodes were upgraded from 0.4.0 and not finalized. Two were down for a while, and the third then led. An idle shard wrote no more entries, so `backup` and `verify` exited 3, while `status` exited 0.
It was caused by the fix that lets a replica tell its shard of an outage, and was in no release.

**Cause.** The janitors' gateway was built without the cluster's version, so it took every rule to be on. It sent the version 5 command `Witness` in the frame of each tick, and the leader refused the whole frame.
The same gateway passed the backfill's check of the version, so it also sent a query that 0.4.0 does not know.

**Fix.** A node builds all three of its gateways in one place, with the version.

**Test.** `UnfinalizedJanitorTest`.

**Cost.** None.
