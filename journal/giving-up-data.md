# When a node may give data up

## Problem

[The rules for coming back](sure-and-unsure.md) left five ways in which a node gave up data, or took over, on too little evidence. Each was
first a failing test in the simulation.

| Case | What happened |
|---|---|
| Two survivors, cut off from each other, both had the order to force a quorum | Both served. A replica that was merely cut off also overruled a majority that was serving |
| The order was given on a replica that had been emptied, or copied afresh from the first set-up | It began an empty shard |
| A lost node returned within about 100 ms of the force of shard 0 | Its map became the cluster's, in each of the three seeds that got so far |
| A checkpoint's file was damaged on two or three replicas | The first discarded its files. Copying made the leader find its own damage and stop, and no leader was left, even with a sound third replica |
| A dead node was drained | Its shards had two voters for as long as the copy took |

## Forcing a quorum

| Option | Why not |
|---|---|
| Let shard 0's map arbitrate | It cannot for shard 0, and on three or five nodes it has lost its majority together with the others. It must also let a second survivor be forced after the first has died |
| Let the lowest node obey in silence, and no other | At most one obeys, but that one still overrules a healthy majority from which it is cut off |
| Count a refused connection between nodes as death | A firewall or a proxy refuses too |
| **Every peer agrees, or is gone** | Chosen. The command looks at each node's HTTP port, which is a second way to it. A refusal there is gone, and silence needs the operator's word |

So the old command line still works where the processes are dead, and needs `--gone` where their machines are. The notice grew from 3 s to
5.25 s, because a new test showed that two nodes which were killed, and started again just after the order was obeyed, were still sure and elected a leader.
The tie between two forced quorums was random, and now goes to the later. Another test showed that the alarm about overruled commits was hidden for
as long as the replica had any other problem.

For the map we first meant to put the count of forced quorums in every read of the register. A shard learns that count only from its next entry, so a read
would have had to wait for a write. Now the survivor raises its own map's version before it serves, and refuses other nodes' frames for shard 0 until that map is in
the register. Raising it without the refusal is not enough: another node could delete a replica by the dead map, and then be given the survivor's.

## Damaged files

Putting `leftovers/` back by itself would not have restored a leader, since those files are damaged too. What kept the shard down was that a replica
stopped as soon as it knew of damage, even in a file that nothing was reading. Now it runs on until a leader has read back its own files and can do
without it. The price is that read before each rebuild, and a second's delay when an election needs the vote of a replica that cannot open its files.

## Adding before removing

Three voters of which one is dead, and a learner, cannot recover from a reboot without the dead one. Two voters and a learner could. We gave that up,
because with two voters one lost disk needs a forced quorum even after the drained node has returned. The fourth voter is needed for every majority until
the dead one is removed, so that is now the very next step.
