# A drain gave one zone most of each shard

**Found by** an independent tester, a model.

**How it showed.** Four nodes stood in the zones a, b, c and a. Draining the one in c exited with 0 and left a clean status,
though losing zone a could then lose payments.

**Cause.** A drain counted nodes and not zones, and the planner makes do with the zones that there are.

**Fix.** Such a drain or replacement is refused while the node runs. It must stay possible for a dead node, whose shards
need a third replica anywhere. So the status also lists a missing zone, however it came about.

**Test.** `ZoneSpreadTest`. It tests a new class, so only the tester's script was seen to fail.

**A second fix.** Another tester, a model, added a node in the zone and drained the old one before the new one had started.
The check had counted every joining node. It now counts only a replacement, since that alone is waited for.
