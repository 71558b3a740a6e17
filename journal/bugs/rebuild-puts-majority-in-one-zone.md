# One dead machine put a shard's majority in one zone

**How it showed.** With nodes in the zones a, a, b and c, c's node died. Every shard was rebuilt as a, a, b, with no problem in `status`, and zone a then acknowledged payments alone. In a long outage of a zone with two nodes, one was marked as dead, and both were copied again on their return.

**Cause.** The planner allows a zone as many replicas as the *active* nodes make necessary. Draining a node checked the zones first, but marking one as dead did not.

**Fix.**

- A silent node is marked as dead only if the other active nodes have enough zones, and, if its zone has other nodes, only while one of them answers. A newcomer still takes its place at once.
- On the way to a sound goal, a lost voter is not made up for in a zone that has its share, and the voter that is removed is never one whose removal leaves a zone the majority.
- `status` has a problem for a majority in one zone if the cluster has ever had nodes in enough zones, and says why a silent node is not rebuilt. `init` warns.

**Not built.** Never giving up a zone's last node would be simpler, but a cluster in a, b, c and d would then not heal from the loss of d, though it safely can.

**Tests.** `ZonesTest`, whose two tests of this failed before the fix, and `ZoneSpreadTest`, `StepTest` and `InitCommandTest`. In every seed, `Zones` demands the rule of each map that a node sees, until an operator drains a node or forces a quorum.

**Cost.** Such shards run on two replicas until an operator acts. The map keeps no history, so a cluster in a, a and b whose b is replaced by c counts as having had three zones.
