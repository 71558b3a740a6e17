# A drain beside a pending replacement gave one zone most of each shard

**Found by** an independent tester, a model, on real processes.

**How it showed.** The nodes were in the zones a, a, b and c. One of a was to be replaced by a node in b, and the other was drained before that had started. Every shard ended in b, b and c.

**Cause.** The check of a drain counted a node that another was about to replace.

**Fix.** It must pass with none of the pending replacements, with each alone, and with all.

**Test.** `ZoneSpreadTest.aZonesLastNodeLeavesOnlyOnceAnotherHasComeOrItHasStopped`.

**Cost.** None.
