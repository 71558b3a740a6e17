# Beside a voter that was behind, two replacements gave one region a majority

**Found by** an independent tester (a model).

**How it showed.** Of three regions, west had a full disk, so its replica halted while its process answered. East's node was replaced twice. No old voter left, so east
had three of five voters. It acknowledged 20 payments alone, and all were lost with it. With five regions and one dead, a replacement left six voters for as long, and
losing the region of both nodes then stopped the shard.

**Cause.** Removals needed every remaining voter to have *caught up*. Additions were checked for their zone only if some voter did not *answer*. Between the two, additions
went on and removals never began. A long copy did the same as a full disk.

**Fix.** `Voters` holds one rule for both, and `Step` asks it.

- No promotion or removal gives a zone a majority that neither the voters nor the goal give it. This ignores health, so it holds however long a copy takes. A removal must
  also leave the copy under way free to vote.
- A copy begins only if the shard can afterwards lose every zone that it can lose now, at once or after a removal that is then allowed.
- A voter whose zone has a fit one to spare leaves whatever the state of other zones, unless its word is needed to confirm answers. A voter that has halted no longer counts
  as a source of that word.

**Not built.** Adding nothing while a surplus voter remains. Four voters in two zones can lose none of them without giving the other zone a majority, so they need a fifth first.

**Test.** `ZoneRuleTest` plays every set of replacements, and every goal of nine nodes, with three and five replicas, beside each node that is dead or stuck. All six
cases failed before. It also demands that each move ends once the node is well.

**Cost.** With five replicas in three or four zones, a move between zones may wait for a replica that is down. After a forced quorum, such a shard takes back a second voter of
a zone only when that gives it no majority.
