# A node that returned was given work while it was cold

**Who found it.** A developer (a model), on 132 machines.

**How it showed.** A zone's return caused 33 s of waits of up to 4.4 s, and a returning leader a p99 of 750 ms.

**Cause.** A relay carried calls as soon as its port was open. Most returning nodes skipped their rehearsal, since they had caught up for long or saw no load among their neighbours.

**Fix.** [Such a node rehearses](../starting-and-returning.md#a-node-returns), leads only once it has started, and relays only once it is warm.

**Tests.** `ColdRelayTest`, `ColdStartTest` and `NeighbourhoodTest`.

**What it cost.** A node that restarts under load is healthy about 10 s later.
