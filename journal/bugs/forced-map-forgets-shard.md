# Forcing shard 0 dropped a shard that the survivor had never heard of

**Found by** the tester of the cluster, a model.

**How it showed.** The cluster grew to two shards while node 2 was down. Shard 0 was later forced on node 2 before the others were started. They
stopped as unknown nodes, node 2 served shard 1's accounts at their old balances, and all 21 of shard 1's payments were made again.

**Cause.** The survivor could not know that shard 1 existed.

**Fix.** No repair after the force can help, since the survivor answers before anyone can tell it. So the knowledge must come first: a shard is
founded, and later given its first slots, only once every node has it in its saved map and every replica of shard 0 has applied it (`RollCall`). A
survivor therefore knows every shard that may hold data. While slots may have moved, it answers nothing until it has heard from their leaders
(`MapRecovery`). The mending asks every founded shard, even one that the map shows without slots.

Waiting only for shard 0's voters was not enough, because a node whose replica was rebuilt elsewhere while it was down can still be forced. One that was drained
while it was down is not waited for, and learns of the shard from [the order's map](force-misses-stopped-growth.md).

**Test.** `ForcedMapTest.theSurvivorDoesNotAnswerForSlotsThatMayHaveMoved`, `noShardIsFoundedUntilEveryNodeKnowsOfIt` and
`noShardIsGivenSlotsUntilEveryNodeKnowsThatItRunsOrIsDrained`; `ClusterMapTest.aNodeTakesNoMapThatLacksAShardWithSlots`.

**Cost.** `cluster shards` waits while any node is down, until that node is started or drained, and `status` says so. No rule or stored format
changed. While a node of 0.4.0 leads shard 0, growth does not wait.

**The tester's script, checked.** The script grew the cluster while node 2 was down, so it now stops in its set-up. The fixer of the operator's tools, a model that did not write the wait, checked both.

- The wait is right. Without it the script would pass, but only because its commands keep the operator's map fresh. A growth through the API or from another directory does not, and then any node that was
  down could pay a shard's keys again, as `ForcedMapTest.norIfTheOrdersMapIsOutOfDateToo` shows for a drained one. The manual and the changelog describe the wait, and the command names the node and the remedy.
- A variant that always drains node 2 during the growth has the same checks. It failed 3 of 3 on 0.4.0, with all 21 payments made again, and passed 3 of 3 on 0.5.0. But its control failed on 0.4.0 too, so it
  no longer isolates the trigger.
- The variant that is accepted drains node 2 only if the growth has not ended in 40 s, and then also demands that the command has said why. On 0.4.0 it is the old script, step for step: it failed 3 of 3, and its control
  passed. On 0.5.0 it passed 3 of 3. So it is as strict. Its control has no use on 0.5.0, where node 2 declines the order, since the drain has left a later copy of shard 0 on a node that runs.
