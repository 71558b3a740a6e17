# `stranded_slots` stayed open after `finalize` had let the shard mend

**Found by** the tester of the fixes to the mending, a model. No release had it.

**How it showed.** At cluster version 4, a shard was forced on a rival survivor, and listed that it waited for `finalize`. After that it served, and `verify` exited 0, but the exception was still open and said to finalize.

**Cause.** The mending listed the wait, and nothing withdrew it.

**Fix.** At version 5, a mending withdraws that exception before it records its end, so a new leader does it again if need be. It asks the shard itself, and then the one that the exception was referred to.

**Test.** `AwaitedUpgradeTest`, for both causes of the wait.

**Cost.** One or two more log entries for each mending.
