# A node that was added to a copy of a cluster joined the original

**Found by** an independent tester (a model).

**How it showed.** All the nodes' directories were copied for staging, with `peer_overrides`. A node that was then added to the copy had none, and dialled production.
Production took its map, and a test payment moved 1,000 there.

**Cause.** The node offered its map to nodes that did not list it, and wrote it into their register. Any later map with the cluster's id was believed, and any node
that a map lacked was taken back as if a forced quorum had lost it.

**Fix.** A new node neither offers its map nor listens until it has read shard 0's register. It stops if that lacks it, unless a later forced quorum explains why.
A node is taken back only after such a forced quorum. [The design](../belonging.md) says what this leaves.

**Cost.** A new node does not listen while shard 0 is down.

**Tests.** `CopiedClusterTest`, and `BelongingTest` for each case.
