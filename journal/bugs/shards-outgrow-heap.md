# Nothing refused more shards than the heap could hold

**Found by** a developer, a model, who [left it open](replica-caches-fill-heap.md).

**How it showed.** `init`, `up`, `cluster shards` and `cluster drain` would give a node any number of replicas up to a fixed limit, whatever its heap. Shards cannot be removed.

**Cause.** No node knew of another's heap.

**Fix.** A node has room for one replica for each 4 MB of heap, and says so in its report (`HeapRoom`). Growth and drains that would pass that on any node are refused, and a new node does not start beyond it.
A lone node with 256 shards and 1 GB outlasted three minutes of full load beside greedy callers, with at most 700 MB in use, so the limit is one at which a node lives. It was very slow on its two shared cores.

The tester of this fix, a model, found that an added or replacing node passed the check, since it holds nothing at its start. It is now judged by the share that it is due.

A node that has data always starts, and replicas of a dead node are always rebuilt, since refusing either would cost a shard its majority. `status` then names the node.

**Tests.** `ManyShardsTest.aNewNodeRefusesMoreShardsThanItsHeapCanHold` and `growthRefusesMoreShardsThanTheHeapCanHold`, and `HeapRoomTest`.

**Cost.** Growth and drains first ask every node, which takes a second if one is silent.
