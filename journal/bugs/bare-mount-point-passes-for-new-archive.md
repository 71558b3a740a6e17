# A bare mount point passed for a new archive

**Found by** reasoning about [an earlier fix](unrecorded-archive-bars-no-election.md), and then reproduced in the simulation. The rule that caused it is the same in 0.7.0.

**How it showed.** A shard's nodes were lost before the cluster map had recorded the archive's identity. A survivor was forced from the archive, and paid out a balance.
The lost nodes returned, each to an empty mount point and cut off from the survivor, and paid that balance out again.

**Cause.** With no identity to compare, an election took any store that could be read for the archive. An empty one holds no fence.

**Fix.** Until the identity is recorded, a reading counts for an election only if most of the shard's nodes see the same archive. That is the rule by which the identity is recorded, and it uses the same question.
Each node begins an archive with a random identity in its own mount point, so they never agree. A first election is exempt, as before. So is a history whose own fence is in the store, since a forced survivor may be alone.

These options were reasoned about, and not built.

| Other option | Why not |
|---|---|
| `init` and `restore` put an identity in the map | Some node must still begin the archive, and it cannot tell "not yet" from "not mounted" |
| A node whose shard has served begins no archive until that has a leader | It misses nodes that were never mounted, and began archives of their own before the loss. And a cluster that stops before its bucket works would need `skip-archive` even after the repair |
| The archive must hold the shard's log | A cluster that is stopped in its first seconds would need `skip-archive` |
| A force request refuses an unrecorded archive | The operator would give `--archive none`, and lose what only the archive holds. And the survivor's map does not say what the lost nodes' maps have |

**Cost.** After a full stop, a shard whose nodes have never seen the same archive waits until most do, or until `skip-archive`. The status says so.

**What is left.** If most of the nodes return to one shared empty store, they agree, and pay twice. So does a shard of one replica, which agrees with itself. The second option above would close most of that, at its cost. It is a known issue.

**Tests.** `UnrecordedArchiveTest`.
