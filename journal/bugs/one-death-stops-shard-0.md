# Replacing one dead replica stopped shard 0

**How it showed.** A follower of a shard with a trimmed log died, and was rebuilt on a spare node. Once the copy had caught up, the shard answered 503 for 63 s at about 6 million payments, and for 339 s at 50 million (single runs of 0.7.0).

**Cause.** The copy became a fourth voter. An answer then needed three origins, and the leader, its copy and one follower are two. So the leader began [the sole source's check](../a-sole-source.md). Removing the dead voter reads the map, which on shard 0 waited for that check. Other shards began it too, and were let off by the removal.

**Fix.**

- An answer needs a majority of the replicas that the shard is meant to have, as before and after the replacement. A vote that rebuilds a replica, or outvotes a leader, still needs a majority of all voters.
- A shard that moves to another cell got two uncompared copies of its leader, and then let the last other origin go. A second copy now waits for the first one's comparison unless a voter is lost, and no voter that answers is removed while its word is needed. Pings carry which replicas are uncompared.
- A shard with one replica also checked its rows whenever it was moved. The first rule ends that.
- The replaced voter is removed as soon as its heir's promotion is applied. It used to wait for a round, a change of the map and a ping, during which losing the zone of both stopped the shard.

**Not built.** Removing the voter without reading the map would leave the needless check, and the wait until the removal. Removing a dead voter before the promotion would close the last few round trips with four voters, but leaves two voters for good if the leader dies in between, and does nothing for a live one. Joint consensus would change the one quorum rule.

**Our wrong guess.** We first kept every live voter until the rest had a majority of origins. `ReplacedSurvivorTest` showed that this holds a forced survivor for nothing, since its copies have no second origin with it either.

**Why no test saw it.** The simulation ran this very sequence, but the check takes microseconds on its shards, and an answer waits a second for it. Its only demand on time is progress within two minutes *after* the faults. The tests on real processes have small shards too, and `SoleSourceTest` asks only whether the check is right, never whether it was needed.

**Tests.** `Confirmations` now fails a seed in which a leader begins to hold requests for the check while enough origins run. It judges the beginning, so size does not matter. It covers only seeds whose faults are stops and reshaping, because under the others a running replica may be unable to answer. `ReplacementTest` applies it to trimmed logs under load. Seven of its nine cases failed before the fix. The two with five replicas passed, since six voters still had four origins.

**Cost.** A shard that moves whole now waits for two comparisons on the way. A second death beside an uncompared copy [still waits for the check](dead-node-beside-new-copy.md).
