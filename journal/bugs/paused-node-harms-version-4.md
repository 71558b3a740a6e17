# Before an upgrade was finalized, a paused node could undo a mending

**Found by** the fixers of [the fences](fence-passes-later-clock.md) and of the simulations, both models.

**How it showed.** At cluster version 4, a node was paused with a step in hand, and was called gone. When it woke, it paid a key twice, put an old copy of a home in place of the true one, or
began a needless mending. In seed 8,025,887 of the stories it ended a move that had packed nothing, so an account lost its definition and was opened twice.

**Cause.** Version 4 fences by time alone, and a move's steps not at all. Passwords need version 5, and `finalize` refuses while a node is down.

**Fix.** There are two parts.

- At version 4 an order needs every node to answer or be gone. A node that has been awake for the order's 5 s has sent or given up what it held, and one that refuses connections holds nothing.
- If a node that is gone is silent, the order finalizes the upgrade. The survivor notes that on its disk before it obeys, so its first entry follows version 5, and it then raises the
  cluster map. Its mending waits until every other shard has a password. It declines if a node that answers runs 0.4.0, and a node of 0.4.0 that wakes later stops.

**Tests.** `ForcedAtVersion4Test`, the two tests of `MendingAtVersion4Test` whose names begin with `aHeldBack`, and `ForcedQuorumTest.aPausedNodeDoesNoHarmAtVersion4`. On real processes, an order was declined beside
a node of 0.4.0, and finalized and mended once that had been upgraded.

**Cost.** Such an order ends the way back to 0.4.0, and in the middle of a rolling upgrade it needs the remaining nodes upgraded first. A removed node whose machine is silent counts too. Each mending asks every shard once more.

**What failed.** At first only a node whose ports did not answer counted as silent. A tester, a model, drained a paused process, whose ports still take connections. It counted as gone, the order did not finalize, and its keys paid
twice. Now every node that is gone counts, unless it refuses on both ports or answers the survivor (`ForcedQuorumOrdersTest.aRemovedNodeThatIsPausedIsGoneAndSilent`).

**A story that no order allows.** `ForcedQuorumTest.aClusterAtVersion4IsMended` still wakes a paused node in a cluster that stays at version 4. That found [a needless mending](woken-mover-begins-mending.md).

**What was turned down.** Waiting for the operator's `finalize` would keep the shard down until its lost nodes had been replaced. Having a node notice its own pause does not cover 0.4.0, or a pause between the look and the send.
