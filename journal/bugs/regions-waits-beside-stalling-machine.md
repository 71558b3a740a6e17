# `cluster regions` waits for ever beside a machine that keeps stalling

**Found by** the tester of the regions, a model. **It is open.**

**How it showed.** A review found that the simulation awaits the first region's lead only after its machines have stopped stumbling, which hides this wait.

**Cause.** The lead returns to a node only after it has been in touch for a minute, and the command waits for the lead.

**Proposed fix.** None has been worked out. The command could end once the replicas are placed, and name the node that keeps it from leading. There was no time to make it and test it again.

**Test.** None. The wait is in the command, which the simulation does not run.
