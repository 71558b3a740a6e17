# Placing and moving replicas

## Problem

Nodes must be added, drained and rebuilt under load, with no node that hears from all others, nothing central on a
payment's path, and no step that a partition could turn into data loss.

## Options

| option | why not |
|---|---|
| A controller that every node reports to | At 1,000 nodes it is the busiest node, and a second consensus group to operate. |
| Consistent hashing of shards to nodes | Needs no map, but a node then replicates with ever more peers, so its writes stop coalescing. Any three failures become likely to hit some shard. |
| **A map in a register on shard 0, with goals that each shard's leader pursues** | Chosen. |

The first two were not built. Any node changes the map by compare-and-set, and the goals are planned in that same change,
so there is no planner to elect. A death is reported by a leader that shares a shard with the dead node. It needs shard 0's
majority to record that, and its own shard's majority to act on it, so a cut-off node can do neither.

The planner starts from the old goals and moves something only if that evens the load by two or more. That makes it
idempotent, which a test checks over 2,000 random changes; a planner that is not would move data for ever. When a cell
loses a node and there is no spare, the rest of the cell joins another cell together, so that its shards keep their other
replicas. One death among 300 nodes then copies at most three replicas.

## What failed

- **A new shard trusted one clock.** Ledger time is the median of the voters' clocks, and in 0.1.0 a shard added at run time started
  with one voter. A founder whose clock was a year ahead would have carried that time to every shard and expired every key.
  The independent check found it by reading. The median now includes the nodes that the shard is about to be copied to, and
  needs two of them. Since 0.2.0 a shard is [founded on all its nodes](coming-back.md).
- **Slot moves were sized by their duration**, aiming at 150 ms. A move is about ten round trips whatever its size, so on a
  busy machine it shrank to one slot, and spreading 10,000 accounts took 22 to 118 s or more. Moves are now sized by the rows
  that pass while the slots are paused.
- **Rebuilding had no limit.** With zones kept apart, the last live node of a failed zone would have been given a replica of
  every shard. Found by reading. At most half of a zone is now rebuilt without an operator.
- **Nodes that started together caused a wasted copy.** Each start changes the goals, and a copy began for the first of
  them. A leader now acts only on a goal that is 2 s old, or 10 s while other added nodes have yet to start.
- **Nodes that started together fought over the map.** Each marks itself active by compare-and-set, so n of them could each read
  and write the whole map n times. A loser now waits for a random time that doubles, up to 10 s.
- **Every ping that showed a difference sent the whole map both ways**, and a dozen nodes announce each version. A ping now names its version, and a
  node fetches a later one from one peer at a time. `GossipTest` holds a change to at most two copies for each node. A map is still pushed to a node that
  does not fetch it, since it cannot call a peer that its own map lacks.
- **A node with no replica passed for warm.** Its compiler was calm because it had run nothing, so it could be made leader as soon
  as its first copy ended. Warmth now counts from its first replica.

## Known limits

Each move of slots is one change of the whole map, which reaches every node, and moves run one at a time. Adding hundreds of
shards to a large cluster would be slow, and has not been tried.
